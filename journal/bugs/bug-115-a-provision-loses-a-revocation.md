# Bug 115: `provision` lost the revocation of a device's old key

Status: fixed

**Found by:** an independent check of the fixes of bugs 28 and 62.

## How it showed

A tablet moved with a welcome, and was then filled from a snapshot. Its old key stayed trusted for good, although `join` had said that it would be revoked. Without the `provision` it was revoked.

## Cause

The revocation [waits for two peers](bug-28-a-revoked-tablet-holds-a-trusted-key.md#a-restored-admin) in a file of the store, and the secret is erased at once. `provision` copied the old store's facts, and deleted the rest.

## Fix

The new store gets that file before the swap (`carry_over_held_back`). It waits for the same witnesses there.

## Test

`test_the_old_keys_revocation_outlasts_a_provision` in `processes/nothing_unasked/test_earlier_keys.py`, which failed before.

## What it cost

Nothing.

## The independent check

With real processes, this fix turned out to do nothing: its test passed by the second copy of [bug 131](bug-131-provision-drops-a-held-revocation.md). That is [bug 152](bug-152-a-held-revocation-with-one-copy.md).
