# Bug 5461: the checker would have failed a true refusal of a guardian on a full disk

Status: fixed

**Found by** an independent check of the fix of [bug 5101](bug-5101-a-second-sponsor-takes-a-revoked-guardian.md), which bred it. **The judge was wrong.**

A sponsor now also refuses a guardian whose revocation its disk has declined, as a real daemon showed. No listing has that revocation, so the judge took such a refusal for a fault. No random run is known to have met it.

The judge now accepts it where it accepts `revocation_declined` for that key. It is also stricter: it took any `bad_request` for an enrollment with a fallen guardian, and now the message must name that guardian.

The checker's second consents name no guardians, and its guardians never move, so neither has an excuse.

Tests: `checker/tests/test_fallen_guardian.py`. The product is unchanged.
