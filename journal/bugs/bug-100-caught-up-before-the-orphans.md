# Bug 100: a device caught up before the orphans had crossed

Status: fixed

**Found by:** the history checker, on the fix of bug 13 before it landed.

## How it showed

In two of three short runs of real daemons, a device said that it had caught up after a meeting that was cut. One had lost acknowledged facts in a repair, and the other was new.

## Cause

[Orphans](bug-13-revocations-left-behind.md) cross last, and the agreement did not wait for them. So a wiped device could be confirmed without a revocation that it had once held, and that its witness still did.

## Fix

An agreement is exhaustive only once a round of orphans has ended, or has been found needless (`Meeting::update_report`). Catching up, confirming and the end of the wait after a boot all need that. Other answers do not wait.

## Test

`carried/bounds.rs`, `nor_does_it_let_a_wiped_device_catch_up`, cuts the meeting after each flight. It failed without the fix.

## What it cost

A device catches up one round trip later if the witness holds orphans, and one more for each 128 that it lacks. A flood makes that at most 4,096, or about 1 MB, once. A cut meeting keeps those that crossed.

## The independent check

It found no way to catch up before the orphans, and by reading a disk that declines one prevents it too. But the wait let a revoked thief's flood keep a device from ever catching up on the poor link: [bug 145](bug-145-a-flood-of-names.md).
