# Bug 56: a merge that does not fit blocks all smaller ones

Status: fixed

**Found by:** an independent tester of the store, at full size.

## How it showed

On a disk with room for small merges only, the tables of the index grew in number with every flush. So they did in a process that never lived long enough for the largest merge. Each is an open file, so descriptors run out for good. A repair with room for the index and half as much again kept failing.

## Cause

Maintenance and repair tried only the widest merge that is due (`store/maintenance.rs`, `store/repair.rs`), and a merge begins again at each start.

## Fix

- Maintenance and repair take the widest merge that is due **and has room**.
- Once a merge would have more than 16 inputs, the newest tables are merged first. So a wide merge that never ends leaves room for the narrow ones.
- Otherwise the backlog goes before a merge while the sums are not exact, so such a merge does not keep the device from being a witness.

## Test

In `library/store/faults/maintenance.rs`, the two that were expected to fail pass unchanged, and `and_though_no_run_is_long_enough_for_the_widest_merge` is new.
`Merges` in `full_size/test_short_runs.py`, outside the test command, is the first case, and passes.

The new one was seen to fail without the rule for more than 16 inputs.

## What it cost

Narrow merges write some entries once more. A single merge still begins again at each start: one that outlasts every run is never done, and wastes the rest of each run. Nothing waits for it.

## The independent check

It read the fix and found no fault. It ran only the tests above, and the merges in the stories of [bug 55](bug-55-a-repair-starts-over.md#the-independent-check).

A second check gave a real daemon 60,000 enrollments in 60 runs, on a file system with 1.5 MB free above the reserve. Each run was killed within 60 ms of its acknowledgement, and in every third the disk was first filled to the last byte.
No acknowledged fact was lost, the audit was sound, and there were at most 12 tables. Their number still grows slowly there, by one for about 6,000 facts, since no table can outgrow the free room.
