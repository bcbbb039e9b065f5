# Bug 5291: seed 7 of `test_every_reading.py` failed on a true reply

Status: fixed

**Found by** [a check of the fixes to the tools](../checks/check-of-earlier-keys-and-gaps.md). **The test was wrong.**

In that history the admin of the kept team falls, and a root's roster still lists her tablets. A partial device refuses about a cut-off key, which may be a subkey in another scope. Its view of the team says so in `member_stale`, and is otherwise the whole device's. The test took that for an untrue reply.

It now requires that a question about a cut-off member is in fact refused for that reason, and compares all the rest as before. Seed 7 is one of its tests. The product is unchanged.

An independent check found the new test as strict: it excuses one field, on the partial device only, and only beside a real refusal for that reason.
