# Bug 175: a snapshot enrolled a key whose revocation waited, and the device said yes

Status: fixed

**Found by:** an independent check of the fix of bug 106.

## How it showed

On real daemons, a full subtree declined a key's enrollment, and [kept its revocation](bug-106-the-list-of-unpaid-revocations.md). The device was then provisioned from a snapshot that had only the enrollment, and said yes for that key. Without the snapshot it said no.

## Cause

The list was consulted only in the commit that enrolls a key. A provision builds its store with no second disk, and so without the list. The copy on that disk was read again afterwards, but by then the key was enrolled.

## Fix

A provision hands the list to the new store (`carry_over_unpaid`). That, each start, each repair and each compaction store the revocations in it whose keys have a live enrollment (`store_paid`). What the disk does not take waits in the spare.

## Test

`a_snapshot_that_enrolls_its_key_…` and `nor_does_an_enrollment_…` in `cli/no_room.rs`. Both fail with the program of `9531196`.

## What it cost

Up to 256 keys are looked up at a start. No test has a full disk at that moment.

## An independent check

Real daemons said no in seven further cases: the store or its second copy lost before the provision, each lost in turn, the store lost between two provisions, two provisions, a compaction before and after, and a spoilt list.
