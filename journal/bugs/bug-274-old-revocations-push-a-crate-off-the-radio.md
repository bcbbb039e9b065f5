# Bug 274: after 256 old revocations, the radio never sent most of a crate's

Status: fixed

**Found by:** an independent tester of the clients and connectors.

## How it showed

64 teams had each revoked four tablets in the past. One revoked a crate of 20, and met the relay, which sent 6 to 8 of them. A hearer went on trusting the others.

## Cause

The radio had timers only for the store's list of 256 recently revoked keys. That list never ages, and makes room in the busiest subtree, which was the crate's.

## Fix

At each turn the radio reads the revocations that have come since the last, and keeps a timer for each until its repeats are over. There are 256 of those at most, shared down the tree.

## Test

`a_crate_is_announced_also_after_…` in `meetings/revocations_cross/datagrams.rs`. It fails without the fix.

## What it cost

One read in each turn. A thief's flood can now keep 512 timers running and not 256, and still gets only its subtree's share of the turns. After a restart the radio knows only the store's list.

## The independent check

With a real daemon and a stand-in for the modem, the case that first showed the bug passes. All of a crate of 20 was sent when a thief's 1,200 revocations came just after it, and a compaction started no timer again.
Only read: a revocation that comes a turn before its key's enrollment, with a later one behind it, does not count as news, and has only the store's list.
