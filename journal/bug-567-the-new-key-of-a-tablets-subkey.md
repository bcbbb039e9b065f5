# Bug 567: revoking a tablet's subkey does not name its new key

**Found by:** an independent check of the fix of [bug 514](bug-514-a-tablet-that-has-moved.md).

**Open.** No fix was tried.

## How it showed

A phone was a tablet's subkey, and took a new key under the same tablet. The root revoked the old key, and was told of no other. The new one stayed trusted. Under an admin it was named. Bug 514's entry admits this limit.

## Cause

`Device::later_keys` reads only what admins have said.

## Test

`test_the_new_key_of_a_tablets_subkey…` in `test_handover_limits.py` is expected to fail.
