# Bug 56: a merge that does not fit blocks all smaller ones

**Open. Not reached yet:** no fix has been tried in the project.

## How it showed

On a disk with room for small merges only, the tables of the index grew in number with every flush. So they did in a process that never lived long enough for the largest merge. Each is an open file, so descriptors run out for good. A repair with room for the index and half as much again kept failing.

## Cause

Maintenance and repair try only the widest merge that is due (`store/maintenance.rs`, `store/repair.rs`), and a merge begins again at each start.

## Fix

None yet. The known way is to take the widest merge that has room, and to merge the newest tables first once there are many.

## Test

Two in `library/store/faults/maintenance.rs` are expected to fail. `Merges` in `full_size/test_short_runs.py`, outside the test command, has the short-lived process.
