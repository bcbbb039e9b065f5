# Bug 534: `provision` failed after it had changed the store

Status: fixed

**Found by:** a tester of the operator's tools.

## How it showed

With a disk that failed at the last step, `provision` exited with 2, although the store had been swapped.

## Cause

The errors of what followed the swap were the command's. If the swap could not be synced, the old store was even removed.

## Fix

A swap that cannot be synced is undone, and both stores stay until the next start. If that fails too, the error says which is in place. After a synced swap, a failure to remove the old store or to start the new one is a warning, since the next start does both.

## Test

`Provision` in `processes/nothing_lost/test_last_steps.py` lets the disk fail from each `fsync` and each `fdatasync` on.

## What it cost

After that warning, the second copy may lack the snapshot's revocations until the next start, as before.
