# Bug 12559: the judge took a status that disowns the witness for an answer

Status: fixed.

**Found by** repeating `test_the_promises_hold` at a load of about 60. In 1 of 100 runs the complaint was "a new device answers on the word of a witness that has fallen". The device had learnt during its first meeting that its witness was cut off.

**Cause.** The judge was wrong. The status had `witness_untrusted` under `partly_stale`, with the witness's key, and `answers_own_team` was false. The API's manual lists that reason as one that refuses only some questions, since the device still says no to revoked keys.
The judge demanded `stale`. That demand came with [bug 212](bug-212-a-new-devices-witness-falls.md), and had never met a real record.

**Fix.** `disowns` in `judge/freshness.py` accepts exactly that status. Every question is judged as before. The record now passes.

**Test.** `checker/tests/test_recruit.py`. The honest status fails with the old judge. One that names another key, or claims to answer for its team, fails with the new.
