# Bug 184: a compaction on a failing disk cost the store its caught-up state

Status: fixed

**Found by:** an independent tester.

## How it showed

A daemon's renames failed from the swap of the manifest on. Once the disk worked again, the store was repaired, had lost nothing, and refused as `not_caught_up`. A root with no confirmed peer then had to be declared current.

## Cause

If the old manifest cannot be put back either, the store halts. The repair found the new log beyond the head, and took it for half of a commit.

## Fix

The repair of a store that has halted in this way first writes the old manifest, and removes the new log. It does so before it records the damage, so a restart in between finds a sound store.

## Test

`writes_that_fail_from_any_point_on_leave_it_caught_up` in `library/store/compaction.rs`. It fails without the fix.

## What it cost

Nothing. A repair for other damage that finds a compaction's leftover log still gives up the caught-up state.

## The independent check

A real daemon's renames failed from each of the first four on, with a `revoke` meanwhile, and with and without a kill. It was caught up each time, kept every revocation that it had confirmed, and passed `audit`.
