# Bug 11915: `reach` can still forget meetings

Status: open (cost). `reach` can forget which peers have heard of a revocation: after a repair of the store, and after a `compact` that crashes, overlaps a meeting or reorders the revocations. It then names too few peers, never too many. Meet those peers again.

**Found by** reading, during the fix of [bug 11414](bug-11414-reach-forgets-after-compact.md).

**Cause.** The proof that a meeting leaves names positions in the log. Only an undisturbed compaction that keeps the order of the revocations moves the proofs to the new positions.

**Not fixed.** No fix has been attempted yet.

**Test.** `test_reach_after_a_repair` in `processes/honest_refusals/test_lists_that_say_too_little.py` is marked. The compactions have no test.
