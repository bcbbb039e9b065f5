# Bug 604: the secret of another network's root is erased unasked

Status: fixed

**Found by:** an independent check of the fix of [bug 531](bug-531-join-without-credentials.md).

## How it showed

A root had lost its credentials, its store and the second copy. It ran `join` with an invitation of another network, which asked nothing. Once the new key was enrolled, the root's secret was erased. Roots cannot be replaced. With its credentials it refused. It did so before the fix too.

## Cause

`first_request` looks for the key only among the roots of the invitation's charter. Nothing else in the folder shows whose it is, but `join` could ask before it replaces a key that is not fresh.

## Fix

Such a key is already noted as one that may have been an admin's. Its secret is now kept for as long as the store knows nothing of it, which for another network's key is for good. A question would not have helped a script that passes `--yes`.

## Test

`test_a_root_that_has_only_its_key_and_joins_…` in `test_restored_keys.py` failed before.

## What it cost

The secret stays in `retired-KEY.key` on a device of the other network, and nothing says so. So does that of a newcomer whose first command was killed, which is of no use to a thief.
