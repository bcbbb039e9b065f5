# Bug 600: a superfluous key that comes back ends the key in use

Status: fixed

**Found by:** an independent check of the fix of [bug 555](bug-555-a-granted-request-that-comes-back.md).

## How it showed

A depot was backed up while a request was open. That was granted, but the depot made another before it had heard so, and the root revoked the first as superfluous. The depot lost `secret.key` and `request`, and was restored. It met two admins who had heard of the grant, and not of the revocation.
It erased the key that it had in use, which revoked itself. Both keys were then revoked. If it heard of the revocation first it kept that key, and before the fix of bug 555 it kept it in either order.

## Cause

`is_present_void` in `end_if_replaced` takes the restored key's standing from a store that has just been put back, and has heard one peer at most.

## Fix

That part of the fix of bug 555 is undone, so that bug is open again. A key that the device had given up ends no key that was in use, unless `ended-KEY` shows that it had already taken another's place. Waiting for more peers would not do: two admins, or a root, may all have missed the revocation.

## Test

`test_a_superfluous_key_comes_back_…` in `test_restored_keys.py` failed before.

## What it cost

After such a restore the old key stays until it is revoked.
