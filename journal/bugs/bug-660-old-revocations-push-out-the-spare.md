# Bug 660: old revocations push a new one in the spare out of a handover

Status: fixed

**Found by:** an independent check of the fix of [bug 610](bug-610-the-spare-pushes-out-stored-revocations.md), which caused it.

## How it showed

Nobody cheats. All devices have long held 224 revocations. A carrier's disk declines a new one, which waits in its spare. It calls a tablet that cannot read its store. After the repair, and a meeting with a witness that has not heard, the tablet says yes for that key. Before that fix it did not.

## Cause

`final_revocations` in `meeting/admission.rs` gave the spare only the places that the stored ones left. In a network of any age they leave none.

## Fix

Any share of the 224 places would push out one kind or the other. So `handover` in `meeting/unreadable.rs` sends the first few of the spare, the stored ones, and then the rest of the spare beyond those places, in `FinalRevocations`.

## Test

`BehindOldRevocations` in `processes/revocations_cross/test_passing_on.py`, and `a_whole_spare_and_224_stored_ones_…` in `thieves/wrong_yes/unstored.rs`.

## What it cost

Such a call can be 96 KiB longer, and have 480 revocations verified where it was 224. What has no slot at the peer leaves its key, so the peer refuses until that revocation comes again.
A peer of an earlier release still takes only 224. It now gets the first few of the spare, in place of as many of the least needed stored ones.
