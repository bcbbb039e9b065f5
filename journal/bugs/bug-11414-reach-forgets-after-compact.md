# Bug 11414: `reach` forgot every meeting after `compact`

Status: fixed.

**Found by** an independent check of the operator's tools, on release 0.3.0.

A driver carried a revocation to three peers, and compacted its store. `reach` then said that nobody had heard.

**Cause.** The proof that a meeting leaves names positions in the log, which a compaction rewrites.

**Fix.** The compaction notes where each revocation was, and moves the proofs to the new positions. If the order of the revocations has changed, it moves none. The first form of this fix made the compaction wait for the lock on the proofs. An existing test, which compacts in the middle of a meeting's read, hung on that before the fix was merged. The compaction now works on the file if the lock is taken.

**Cost.** A compaction reads all revocations twice more. A repair, a crash just after the new log is in place, and a meeting during the compaction still make the device claim less. It never claims more. That stays open as [bug 11915](bug-11915-reach-forgets-after-a-repair.md).

**Test.** `test_reach_after_a_compaction` in `honest_refusals/test_whole_lists.py`.
