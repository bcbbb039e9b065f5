# Bug 12: a failing merge kept the second copy from being mended

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

While a merge kept failing on a bad sector, a lost second copy was never written again, and a wipe then forgot a revocation. A snapshot's revocations had no second copy until maintenance.

## Cause

`Device::maintain` returned at the store's error, before it came to the copy. `provision` did only the copy's first job.

## Fix

It does the copy's jobs before it returns that error. `provision` does them all, if its platform has a second disk.

## Test

`also_while_a_merge_keeps_failing_on_a_bad_sector` in `library/store/faults/maintenance.rs`, and `a_snapshots_revocations_are_copied_…` in `thieves/spare.rs`.

## What it cost

`provision` takes as much longer as the copy takes to fill.

## The independent check

`provision` now failed if the second disk was full, with the store in place and not caught up. It leaves the filling to maintenance then. A second check ran its test, and read that a failure to restore from the copy still fails `provision`. Test: `a_snapshot_is_provisioned_although_…` in `thieves/spare_faults.rs`.

## A call that died

Its revocation could be in the store and not in the copy. The next start showed the key as revoked, and left the copying to maintenance if the copy matched no store. A wipe before that brought the key back.
A start, a repair and a compaction now fill the copy before they return. If its disk takes nothing, the latest 512 revocations that it may lack go to the spare.

Tests: `and_one_that_a_start_has_shown_…` in the simulator's `found/forgetting.rs`, which was an expected failure, and `a_start_that_cannot_copy_a_revocation_keeps_it_in_the_spare`.
A start after a wipe, a repair or a compaction takes as much longer as the copy takes to write. That was 11 s for 300,000 revocations in [bug 1](bug-01-every-revocation-is-kept-twice.md#what-it-cost), and was not measured again.

An independent check read `fill_second_copy` and found no fault. On real daemons, the loss of the second copy together with each of nine faults of the store brought no key back. It did not stage a call that dies.
