# Bug 3420: a lost removal is not awaited below a lost conflict

**Found by** an independent check of the fix of [bug 371](bug-371-an-answer-before-the-remnants.md), of which it is a rest. **Open.**

## How it showed

An admin removed a member in version 2, and then signed version 3 twice. A gate lost all three to damage, and refused. A peer brought only the conflict, so version 1 came into force, and the gate said `allowed`. Before that fix it said so at once.

## Cause

The repair names only a signer's highest lost version of a team (`store/recovery/lost_rosters.rs`). The list keeps only two rosters for each, so by reading a full disk has the same gap. But a version in conflict gives way to the one below it.

## Why it is open

No fix was built. One more place only moves the gap, since that version can be in conflict too. The fix to try is one entry for a range of versions, which ends when the highest of them that is not in conflict is back.

## Test

`test_only_the_conflict_comes_back` in `test_lost_removals.py` is marked.
