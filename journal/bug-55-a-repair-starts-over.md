# Bug 55: a repair starts over at each start

**Open. Not reached yet:** no fix has been tried in the project.

## How it showed

With three million facts a repair takes about two minutes of one core. A process that lived for 10 s at a time, as on a phone in the background, was still damaged after 40 runs, and answered nothing.

## Cause

A repair first removes the index, and no manifest names the new one until it is whole (`store/repair.rs`). By its code, a conversion does the same.

## Fix

None yet. The known way is to record the progress in the manifest with each table, and to go on from there. Until then, one run that is long enough mends the store.

## Test

`and_in_many_short_ones` in `library/store/faults/short_runs.rs` is expected to fail. It kills each run after 100 changes to the disk. `Repair.test_it_ends_…` in `full_size/test_short_runs.py` is the first case, outside the test command.
