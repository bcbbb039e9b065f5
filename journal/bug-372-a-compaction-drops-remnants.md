# Bug 372: a compaction drops the records that wait for a declined enrollment

**Found by:** an independent check of the fix of bug 207, by reading. A check of the fix of bug 320 staged it in the library, and not with real daemons.

## How it showed

A device alone held a roster that listed members of another team. It lost their enrollments together with its index and its card files, and a thief's junk then filled that team's allowance. It caught up without those enrollments.
The thief was revoked and the device compacted, which is the advised cure. When the enrollments came, the roster was gone. Without the compaction it came back.

## Cause

A compaction drops the gaps, and waits for [remnants](bug-207-a-thief-uses-up-the-search.md) only until the device has caught up. A device catches up without its full subtrees. By reading, [a late conversion](bug-321-a-late-conversion-drops-remnants.md) does the same.

## Why it is open

To refuse while a subtree is full would refuse for good, since the compaction is what frees it. The new log would have to carry the remnants over, but their checksums and their references to cards rest on their positions. That needs a new kind of record, and was not tried.
To raise the allowance and meet a peer before compacting should avoid it.

## Test

`and_the_compaction_that_frees_that_subtree` in `library/store/faults/only_copies.rs` is an expected failure, beside its control.
