# Bug 354: a stolen tablet made the new keys of another team wait

Status: fixed

**Found by:** an independent check of the fix of [bug 3](bug-03-tight-disks-and-crowds.md#beyond-a-full-subtrees-list).

## How it showed

Only in the library, since it takes a peer that packs its own groups. A thief put a fact that its own subtree had no room for in front of each of 260 honest enrollments and revocations, which the device lacked. That admin's new keys then got no yes for a period, even with the thief revoked and all 260 stored.

## Cause

The list of unpaid revocations took every revocation of a declined group, wherever its key lay, and so overflowed below an honest sponsor.

## Fix

It takes only those of keys in the subtree that had no room. The thief could as well have withheld the others.

## Test

`a_thief_that_repeats_another_teams_revocations_…` in `meetings/same_facts/no_room/unnamed.rs`, which failed before.

## What it cost

Nothing.

## An independent check

It ran this test and read the code, and found no fault. It made no further attack.
