# Bug 293: the QR code had a stolen tablet's earlier key, and not its present one

Status: fixed

**Found by:** an independent check of the fix of [bug 272](bug-272-a-thief-fills-the-qr-code.md).

## How it showed

A root revoked a tablet that had moved, and then met a thief who had revoked seven puppets. Five did too, for a tablet below an admin. `export --urgent` had the old key's revocation and the puppets'. It did say that there was no room for more.

## Cause

The last revocation that the device has signed is moved to the front, and `revoke` signs those of the earlier keys last.

## Fix

If one of its last six revocations is of a key whose earlier key it revoked afterwards, all since that one are moved, with the present key first.

## Test

`test_both_keys_of_a_tablet_that_had_moved` in `processes/revocations_cross/test_bundles.py`. It failed before.

## What it cost

A place in the code for each earlier key, and up to five searches. With 4,000 revocations at a root the command took 0.2 s. Of two devices that were revoked in turn, only the second has a sure place.

## An independent check

With the real programs, the urgent bundle had all three revoked keys of a tablet that had moved twice, and its revoked sponsor. It added no thief's revocations of its own to the test's.
