# Bug 352: a position in one log was taken for one in another

Status: fixed

**Found by:** an independent check of the fix of [bug 3](bug-03-tight-disks-and-crowds.md#beyond-a-full-subtrees-list).

## How it showed

On real daemons. A device awaited revocations, and an older backup was copied over its store, which left the list of awaited facts in place. Then 15 keys whose revocations it had been sent got a yes. A compaction and a provision did no such harm.

## Cause

Only keys that are enrolled after a position in the log have to wait. That position came with the store's generation, which is zero again at every start. So in a shorter log the first new keys passed for earlier ones.

## Fix

The place is kept as a cursor, which checks the history before it. If that is not this log's, all keys below the sponsor wait.

## Test

`the_wait_holds_in_a_log_that_is_shorter_…` in `meetings/same_facts/no_room/unnamed.rs`, which failed before. On real daemons none of the keys now gets a yes.

## What it cost

A read or two of the log for each question below such a sponsor. The list's file has a new layout, which no release had.

## An independent check

It ran this test and read the code, and found no fault. It restored no backup on real daemons.
