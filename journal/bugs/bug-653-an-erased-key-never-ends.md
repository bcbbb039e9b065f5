# Bug 653: a granted key that `join` erased stays trusted after the device has heard of it

Status: fixed, by undoing the fix of bug 556

**Found by:** an independent check of the fix of [bug 556](bug-556-more-void-requests-than-are-named.md).

**Fixed** by undoing that fix, so bug 556 is open again.

## How it showed

A depot's request was granted. It made five more, of which the last was granted, and then met the root, who knew of both. Its last key was revoked, and the first was still trusted. Before that fix it had revoked itself. Bug 556's entry admits this cost. It matters if a backup has the secret.

## Cause

`erase_keys_left_unnamed` erases the secret without having it sign its revocation.

## Test

`test_a_granted_key_that_is_erased…` in `test_erased_and_copied.py` failed with that fix.
