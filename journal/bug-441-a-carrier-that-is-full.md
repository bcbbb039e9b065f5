# Bug 441: revocations stayed with a carrier that was full

**Found by:** an attack on the fix of bug 412, by its author.

**Fixed for up to 256 keys in a subtree, and open beyond.**

## How it showed

Only in the library. A team was full on a carrier, and not on its peer. They met, and a device that had not heard then brought the enrollment of a key that the carrier knew to be revoked. The peer said yes. One such key was enough.

## Cause

A subtree is left out in both directions. The side with room probes only the keys that it trusts, and is sent no samples.

## Fix

The side that is full gives [the account](bug-412-more-than-eight-sponsors.md#fix) too, and its peer probes the named keys that it lacks. They come with their enrollments.

## What is left

Keys that are not named stay behind: those of a sponsor with more than its share of 256, and all if the carrier is of an earlier release. A device with room cannot wait for them, or any thief could call any subtree full and stop its new keys. The meeting would have to go on searching the marks of a subtree that it has left out, in one direction. That was not tried.

## Test

`a_revocation_crosses_from_a_carrier_that_is_full_…` in `meetings/no_room/left_behind.rs`, which failed before. `so_do_more_than_that_carrier_can_name` is expected to fail.

## What it cost

Up to one more account for each such subtree, and a few round trips if keys are lacked.
