# Bug 4101: many rosters ended a new device's briefing

Status: fixed

**Found by** the simulator, once [the news](bug-3273-a-removal-waits-behind-a-backlog.md) had changed the order of a saved seed. **Fixed.**

A briefed device refused every question as `not_caught_up`, although no older roster had come into force.

**Cause.** The briefing was held against a lower bound on the version in force, which is zero wherever the search is long.

**Fix.** Where that bound is too low, the device finishes the search, as its next answer about the team would.

**Test.** `a_briefed_device_answers_in_the_main_fleet`, unchanged.
