# Bug 12: a failing merge kept the second copy from being mended

## How it showed

While a merge kept failing on a bad sector, a lost second copy was never written again, and a wipe then forgot a revocation. A snapshot's revocations had no second copy until maintenance.

## Cause

`Device::maintain` returned at the store's error, before it came to the copy. `provision` did only the copy's first job.

## Fix

It does the copy's jobs before it returns that error. `provision` does them all, if its platform has a second disk.

## Test

`also_while_a_merge_keeps_failing_on_a_bad_sector` in `library/store/faults/maintenance.rs`, and `a_snapshots_revocations_are_copied_…` in `thieves/spare.rs`.

## What it cost

`provision` takes as much longer as the copy takes to fill. What is left: a revocation in a call that died was not acknowledged. The next start copies it if the copy matches the store, and otherwise maintenance does.

## The independent check

`provision` now failed if the second disk was full, with the store in place and not caught up. It leaves the filling to maintenance then. A second check ran its test, and read that a failure to restore from the copy still fails `provision`. Test: `a_snapshot_is_provisioned_although_…` in `thieves/spare_faults.rs`.
What is left does end in a wrong yes, if the store is wiped before that maintenance: see [bug 69](bug-69-what-was-ever-held.md), whose `found/forgetting.rs` has it as an expected failure.
