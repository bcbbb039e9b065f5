# Bug 620: a tight disk drops the revocation of a second lost teammate

Status: fixed

**Found by:** an independent check of the fix of bug [481](bug-481-a-revoked-thief-plants-revocations.md), which caused it.

**Fixed.**

## How it showed

A depot is down to its reserve, of which nothing is used. A cut-off tablet hands over the revocation of a lost teammate, and in a later call that of another. The depot gets room, and a live sponsor enrolls the second key again. The depot says yes.
Of 20 in one call, four get a yes, however often the tablet calls while the disk is tight. If the revoked thief calls first with one revocation, none of its team's is kept, not even of the first 32 keys.
The tablet's report says to call again, and a call once there is room would bring them. Before that fix they were stored in the reserve.

## Cause

These revocations may not use the reserve, and `keep_one_lot` in `ingest/cut_off.rs` dropped all of a fallen subtree of which even one waited in the spare. Nothing marked the dropped keys.

## Fix

All that have a place in their subtree's room wait in the spare, and what waits there counts towards that room. So a revoked thief takes at most 64 of the 256 slots, and none of the reserve.

The same check saw a rare race: a key lost its place to another call just before the commit, and was taken for forged, which ended an honest call early. Now only a key that still has a place counts so. That has no test of its own.

## Test

`TightDisk` in `processes/bounded_floods/test_cut_off_room.py`, and `a_tight_disk_keeps_each_subtrees_whole_room_…` in `thieves/bounded_floods/cut_off_room.rs`.

## What it cost

These no longer stop at a quarter of the spare. More than four full rooms overflow it, as do fewer beside other revocations. Then it keeps bare keys, and at last a mark, so the device refuses where it had forgotten.
