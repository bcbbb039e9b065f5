# Bug 684: the judge did not know that a failed provisioning fills the spare

Status: fixed, in the judge

**Found by:** the simulator, in the fresh seed 71022457 at `5d26e6ab`.

## How it showed

`CutOffSent`: a device sent three revocations that its store did not hold.

## Cause

The judge was wrong. They came in a snapshot from outside, the disk failed that commit, and they waited in the spare. Promise 3 has the device pass those on. The judge noted what a disk may have declined in every call but this one.

## Fix

It notes the snapshot's revocations if a provisioning from outside fails.

## Test

`a_revocation_that_a_failed_provisioning_has_left_in_the_spare_is_passed_on` in the simulator's `found/once_seeds.rs` fails without the fix.
