# Bug 380: a bad sector that held nothing stopped all answers

Status: fixed

**Found by:** an independent check of the fix of [bug 302](bug-302-two-crashes-mark-the-network.md), which had caused it.

## How it showed

A daemon's spare had a twin that was one write behind, as after a crash, and an unreadable sector among the first file's unused small slots. It answered nothing, at every start. With either fault alone it said no for the revoked key.

## Cause

Since that fix, a start reads all the small slots if the stamps differ. When that failed the file counted as unreadable, and the twin could not stand in for it.

## Fix

Without their head no small slot was ever kept. So if they cannot be read they count as free, as before that fix.

## Test

`nor_does_one_that_holds_nothing_…` in `thieves/spare_stamps.rs`, which was seen to fail without the fix. The daemon's case was run again, and it answers.

## What it cost

Beside such a sector, bug 302's first case can still leave a mark.

## The independent check

The change was read, and the tests in `thieves/spare_stamps.rs` were run. Nothing was found. No real daemon was run for this.
