# Bug 130: the revocations that `provision` brought had one copy

Status: fixed

**Found by:** an independent tester of the operator's tools.

## How it showed

A tablet was provisioned from a snapshot that revokes a thief, and lay switched off. It then lost one file, met an honest peer that had not heard, and trusted the thief.

## Cause

The command builds the new store with no second disk, and only the next start filled the second copy. The library's `provision`, which apps call, did fill it.

## Fix

The command opens the folder once after the swap, before it reports success.

## Test

`ProvisionedRevocations` in `processes/nothing_lost/test_provisioning.py`. Its two tests fail without the fix, and its controls pass.

## What it cost

`provision` takes as much longer as the first start did.

## The independent check

Its tests and those of a moved device were run with real processes, and it held. By reading: if that last start fails, `provision` reports a failure although the new store is in place, and can be run again.
