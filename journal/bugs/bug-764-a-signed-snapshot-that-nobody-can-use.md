# Bug 764: one flipped bit made a snapshot useless, and it was signed all the same

Status: fixed

**Found by:** an independent check of the operator's tools.

## How it showed

A bit of an older record had flipped, and the scrub had not got there. `snapshot` reported success. Every `provision` from it failed, which showed only when the backup was needed.

## Cause

A snapshot shares or copies the store's files, and read none of them.

## Fix

It reads every record and the whole index before it writes anything (`store/snapshot.rs`). Damage fails the call and makes a repair due. The program waits for that, and takes the snapshot if the store is still caught up. It only failed at first, which two tests in `test_one_bit.py` did not allow.

## Test

`processes/nothing_lost/test_damaged_snapshot.py`, with a daemon and without. Both failed before.

## What it cost

A snapshot takes as long as reading the store, and a compaction or a repair waits meanwhile. Damage that comes to a snapshot afterwards still makes `provision` refuse it.

In the first fix the request's own thread did the repair. If that failed, nothing tried again, as an independent check found. It now only waits for the daemon's worker (`test_snapshot_repair.py`).
