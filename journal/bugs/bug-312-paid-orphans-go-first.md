# Bugs 312 and 313: a revoked thief's orphans went ahead of honest ones

Status: fixed

**Found by:** an independent check of the second fix of bug 146, which caused both.

## How it showed

Two real daemons held the enrollments of a revoked thief's keys, and only one held their revocations.

- **312.** With 1,000 of those, an honest orphan was added before each of six meetings of 3 s on the poor link. Four did not cross in their meeting. Without the flood all did.
- **313.** With 4,200, an honest orphan that came while they crossed was named in the second round, and not taken. The meeting was complete. With 2,000 it was taken.

## Cause

A device asked for all that were paid for before any other, whatever the fair order of the offer. And it counted them, though they no longer had a bound, against the 4,096 others that a meeting takes.

## Fix

It asks in the order of the offer, and counts only those that are not paid for against the 4,096.

## Test

`nor_does_an_honest_orphan_wait_…` in `meetings/converging/stalls/orphan_names.rs`, and `thousands_that_are_paid_for_take_no_place_…` in `thieves/revocations_cross/carried/large_subtrees.rs`. Both fail without the fix. On the daemons each orphan now crosses at once.

## What it cost

Nothing. An independent check read the fix, and ran both cases again on real daemons. They passed.
