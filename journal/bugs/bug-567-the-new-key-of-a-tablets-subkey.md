# Bug 567: revoking a tablet's subkey does not name its new key

Status: fixed

**Found by:** an independent check of the fix of [bug 514](bug-514-a-tablet-that-has-moved.md).

## How it showed

A phone was a tablet's subkey, and took a new key under the same tablet. The root revoked the old key, and was told of no other. The new one stayed trusted. Under an admin it was named.

## Cause

`Device::later_keys` reads only what admins have said.

## Fix

The search reads what devices have said too. One sponsor's devices share a turn, and the limit is 131,072 reads.

## Test

`test_the_new_key_of_a_tablets_subkey…` in `test_handover_limits.py`.

## What it cost

One more read for each device of the fleet, after the revocation is in force; not measured.
