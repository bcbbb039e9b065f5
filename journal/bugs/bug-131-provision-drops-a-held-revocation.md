# Bug 131: `provision` or a wipe threw away the revocation of a moved device's old key

Status: fixed

**Found by:** an independent tester of the operator's tools.

## How it showed

A tablet moved, took its welcome and was provisioned, in the field guide's order. Its old key was never revoked. When the tablet was stolen and revoked, the old key's subkey was still allowed.

## Cause

The old key signs its own revocation and is erased, but [that waits for two peers](bug-28-a-revoked-tablet-holds-a-trusted-key.md#a-restored-admin) in the store's file `retiring`. A new store had no such file, and nothing could sign again.

## Fix

The file is kept on both disks, and a start reads both. Copying it in `provision` was the other way, but would not have covered a wipe.

## Test

`MovedAndProvisioned` in `processes/nothing_lost/test_provisioning.py`. Its two tests fail without the fix, and its control passes.

## What it cost

A second small file while a revocation waits. It is still lost if both folders are.

## The independent check

With real processes: one lost copy was never replaced, and `provision` left only one. That is [bug 152](bug-152-a-held-revocation-with-one-copy.md).
