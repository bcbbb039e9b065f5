# Bug 4255: `enroll --team` with another admin's team failed, but had enrolled the key

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

The command exited with 2 and `not_entitled`, and the key was trusted. Only the signing of the roster looked at the team's scope, after the enrollment. `enroll` now makes the check that `enroll-all` had, before it signs anything.

Test: `test_an_enrollment_into_anothers_team_signs_nothing`. It costs nothing.
