# Bug 12558: the judge took a revocation that was told early for a skipped event

Status: fixed.

**Found by** repeating `test_the_promises_hold` at a load of about 60. In 1 of 100 runs the complaint was "skipped facts of these authors, beyond their bursts", for one revocation on a coordinator.

**Cause.** The judge was wrong. One commit had four facts, at the places 74 to 77. The last was a revocation, which was told ahead of its commit, as the manual says it can be. The reader hung up just then, with its cursor still at 74.
The judge held that a stream owes everything up to the last fact that it told of. So it missed the revocation at 75, whose key was only enrolled in that commit. A reader that goes on from its cursor gets that event.

**Fix.** In `judge/feeds.py`, a revocation that was not yet listed when the call began does not extend what the stream owes. The cursor does, as do rosters and revocations that were committed before. The record now passes.

**Test.** `checker/tests/test_events_ahead.py`. Its honest story fails with the old judge, and three doctored ones still fail with the new.
