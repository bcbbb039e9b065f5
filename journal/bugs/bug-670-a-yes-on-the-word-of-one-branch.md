# Bug 670: a wiped device doubts a subtree that is full on itself

Status: fixed

**Found by:** the simulator, in seed 61002456, one of 5,000 fresh ones at `2eec464e`.

## How it showed

`CatchingUp`: a wiped device had met its own root, was not confirmed, and said yes for that root. The yes was right, since its own root is exempt. The judge knew of no other key that it could doubt.

## Cause

It doubted a subtree as one that [only its witness had skipped](bug-98-a-subtree-that-was-never-handed-back.md), though it had declined facts there itself. It went by the subtrees that it remembers as full, which are 16 at most, and 2 in that seed.
So with more full subtrees than that, a wiped device could stay unconfirmed, and so no witness, after meeting witnesses of two branches.

## Fix

A subtree that is left out is not doubted if the device has declined a fact there in that meeting, since a subtree last had room again. That is what promise 5 says, and what happened up to the cap. No judge was changed.

## Test

`a_device_doubts_no_subtree_that_is_full_on_itself_however_many_are` in `thieves/never_stale/comeback/skipped.rs` fails without the fix. The seed passes too.

## What failed, and what it cost

A first try noted 64 such subtrees, and failed with 96. It now notes one for each subtree that is left out, which costs a meeting up to 60 more chains in memory.
