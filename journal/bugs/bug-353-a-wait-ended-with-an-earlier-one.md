# Bug 353: the wait below a tablet ended with an earlier one below its admin

Status: fixed

**Found by:** an independent check of the fix of [bug 3](bug-03-tight-disks-and-crowds.md#beyond-a-full-subtrees-list).

## How it showed

Only in the library. A team had dropped revocations, and got a raise. Then one of its tablets filled up, and 20 more were dropped. A day later the tablet got a raise too, and all 20 keys got a yes at once.

## Cause

The note for the admin stood for the tablet too, but its time ran as soon as the admin had room.

## Fix

A sponsor gets a note of its own, unless over 64 have been merged above it. A further dropped revocation begins the wait anew.

## Test

`the_wait_below_a_tablet_…` in `meetings/same_facts/no_room/unnamed.rs`, which failed before.

## What it cost

A flood by many sponsors has the list written up to 64 times more. A merged note still goes by the room of its top alone, so it can end while a tablet below it is full.

## An independent check

It ran this test, and showed in the library that a merged note does end early: [bug 411](bug-411-a-merged-wait-ends-early.md), which is fixed.
