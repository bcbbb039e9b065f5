# Bug 113: a thief's bare keys keep peers from catching up (open)

**Found by:** an independent check of the fixes of bugs 2 and 7.

## How it showed

A thief called during a repair, with more revocations of its own subkeys than the spare has slots, and never sent them again. The device still answered outside the thief's subtree, but a new device could not catch up from it. That was shown on the library.

## Cause

The device is no witness for a bare key, and catching up needs a witness for everything but full subtrees. For the same reason it signs no snapshot.

## Fix

The peer could catch up and doubt that subtree, as it does a full one. But a doubt covers the whole chain above, and promise 5 says that no device catches up from one that has declined a revocation.
Revoking the thief ends it, and so does a meeting with any other witness.

An independent check tried that: [the patch](bug-113-attempt.patch). With it the test below passes, and so do the other tests of the spare, of declined revocations and of full disks.
It is not applied, for want of time to run the simulator and the history checker on it, and to have it attacked. It also holds for every declined revocation, not only for bare keys, so promise 5 would have to change with it.

## Test

`thieves/spare_overflow.rs::nor_does_one_that_leaves_bare_keys` is an expected failure. It has a control, and a test of the cure.
