# Bug 662: a tight carrier passes on only four revocations of cut-off keys in a meeting

Status: fixed

**Found by:** an independent check of the fix of [bug 661](bug-661-a-revoked-thiefs-junk-goes-first.md), which brought it.

## How it showed

A carrier that was down to its reserve had 20 revocations of cut-off keys in its spare. A peer trusted those keys by a second sponsor. After four meetings it said yes for 16, 12, 8 and 4 of them, by an earlier agreement. Before that fix the first meeting brought all.

## Cause

`meeting/unstored.rs` sent four of them, since a revoked thief can have left them.

## Fix

The limit of four is gone. The carrier names the keys, and the peer asks for those that it trusts: see [bug 661](bug-661-a-revoked-thiefs-junk-goes-first.md#fix), also for the cost.

## Test

`test_more_than_four_keys_that_are_cut_off_at_the_carrier` in `processes/revocations_cross/test_junk_ahead.py`.
