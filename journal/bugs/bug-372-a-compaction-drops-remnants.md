# Bug 372: a compaction dropped the records that waited for a declined enrollment

Status: fixed

**Found by:** an independent check of the fix of bug 207, by reading. A check of the fix of bug 320 staged it in the library, and not with real daemons.

## How it showed

A device alone held a roster that listed members of another team. It lost their enrollments together with its index and its card files, and a thief's junk then filled that team's allowance. It caught up without those enrollments.
The thief was revoked and the device compacted, which is the advised cure. When the enrollments came, the roster was gone. Without the compaction it came back.

## Cause

A compaction dropped the gaps, and waited for [remnants](bug-207-a-thief-uses-up-the-search.md) only until the device had caught up. A device catches up without its full subtrees. By reading, [a late conversion](bug-321-a-late-conversion-drops-remnants.md) did the same.

## Fix

To refuse while a subtree is full would refuse for good, since the compaction is what frees it. So a compaction, and a conversion, now **carry** each remnant whose fact is not held to a gap at the start of the new log (`store/log/carried.rs`).
The record stays byte for byte, beside the position that its checksum covers, and the keys of the members that are known. Those stand in for the cards, and for enrollments that the same compaction drops.

The gap is part of the new log's file, so the one change of the manifest swaps it in with the rest. Repairs, snapshots and the search already know gaps.
A file beside the log was the other choice. It would have needed its own rules for a crash, a snapshot and a restore.

## Test

`and_the_compaction_that_frees_that_subtree` in `library/store/faults/only_copies.rs` was an expected failure, and passes unchanged.
`left_remnants.rs` beside it has a kill, a power loss and an error at each write of the compaction, three compactions in a row, an enrollment that comes during one, the loss of each other file, and damage to what was carried. `nor_does_the_rewriting_before_…` in `frozen/conversion.rs` has a conversion in short runs.
A real daemon that compacted before the enrollments came said `allowed` from the older roster without the fix, and `denied` with it.

## What it cost

Nothing tells whether a remnant is cut off, so one whose enrollment never comes back stays on the disk for good. It takes about 15 bytes more than its record, and 32 for each known member. Only the records that lay in the log at the damage can be such.
As in any gap, a flipped bit there is not corrected, and costs that one fact. A repair verifies the whole of a file that begins with a gap. Format 14's progress note has one more field.
While a roster waits, an older one is in force. That is [what is left of bug 371](bug-371-an-answer-before-the-remnants.md#what-is-left).
