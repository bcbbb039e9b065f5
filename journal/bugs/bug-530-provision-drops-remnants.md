# Bug 530: `provision` destroyed the records that waited for lost enrollments

Status: fixed

**Found by:** a tester of the operator's tools.

## How it showed

A depot alone held a roster that dropped a member. It lost a sector of enrollments, and its manifest. `compact` refused, and advised a snapshot. After `provision` the roster was gone for good, and the member was allowed.

## Cause

`provision` copied the facts that could be read, and deleted the old store with its [remnants](bug-372-a-compaction-drops-remnants.md).

## Fix

If the new store lacks the fact of any remnant, its log is rewritten as by a compaction that drops nothing, and gets those remnants in its gap. It takes back what it can before the swap. The rest wait there, for a snapshot may lack the enrollments too.

## Test

`processes/nothing_lost/test_provision_after_damage.py`, and `a_store_that_is_to_replace_theirs_gets_them` in `library/store/faults/left_remnants.rs`.

## What it cost

Such a `provision` writes the new log twice, and needs room for that. It fails, as `compact` does, while a remnant's sector cannot be read. A remnant that a `--same-machine` snapshot has too is kept twice.
