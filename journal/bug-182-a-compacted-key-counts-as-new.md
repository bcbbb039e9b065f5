# Bug 182: after a compaction, `enroll` takes a cut-off key for a new one

**Found by:** an independent tester.

## How it showed

A root revoked an admin, and compacted. A tablet of that admin asked to join with `--keep-key`, and `enroll --yes` signed without `--even-if-known`. Without the compaction it refuses.

## Cause

The compaction drops the key's only enrollment, so its standing is `unknown`. A sponsor that never held that enrollment is in the same state. Once enrolled, the key has its place in any live roster that still lists it. A key that was itself revoked is still refused.

## Why it is open

The rule of [bug 137](bug-137-a-cut-off-asker-is-unknown.md) would make every enrollment need the flag. A request cannot prove that its key is new. The store would have to keep each dropped key, which gives a thief's puppets room for good and changes the format. That was not tried.

## Test

`KnownKey` in `processes/test_two_faults.py` is expected to fail, and its control passes.
