# Bug 205: a release that failed without its marker held up no answer

Status: fixed

**Found by:** an independent check of the fix of bug 166.

## How it showed

A daemon was stopped halfway through a release of 3,000 pending enrollments, and its file `releasing` was lost. At the next start the log took no write. The daemon then denied over a quarter of those keys, and so did a peer on its word.
With the marker left in place it refused, and with a disk that took the writes it denied none.

## Cause

The start found the overdue facts, but only logged that their commit had failed. Answers wait only for a release that was cut short, and this one had committed nothing. By reading, the same held after a repair or a provisioning, which leave no marker.

## Fix

A commit of overdue facts that fails counts as cut short (`ingest/releasing.rs`). So questions, exports and snapshots first finish it, and the device is no witness meanwhile.

## Test

`test_nothing_is_denied_if_the_log_takes_no_write_at_that_start` in `processes/nothing_lost/test_releasing.py`, and `and_although_the_disk_fails_at_any_write_of_that_start` in `library/store/faults/lost_sponsors.rs`. Both were seen to fail without the fix.

## What it cost

Such a device refuses until its disk takes those facts and has room, as one with the marker does.

A search that failed on reads still held up no answer. That was mended with [bug 206](bug-206-an-outdated-marker.md).

## The independent check

The process test passed on the release build of `54f717a4`, and failed on that of `cdeb40f1`. The check read the change, found nothing, and staged no new attack. It did not run the library's test.
