# Bug 651: a key that `join` erased comes back from a backup, and ends the one in use

Status: fixed, by undoing the fix of bug 556

**Found by:** an independent check of the fix of [bug 556](bug-556-more-void-requests-than-are-named.md).

**Fixed** by undoing that fix, so bug 556 is open again.

## How it showed

A depot was backed up while a request was open. That was granted, but the depot made five more before it had heard so, and the root revoked the first as superfluous. The depot lost `secret.key`, `request` and the `retired-KEY.key` of its key in use, and was restored. It met the root, and erased the key in use, so it held no trusted key. With four requests, or before that fix, it kept it.

## Cause

`erase_keys_left_unnamed` writes no `ended-KEY`. So nothing shows `end_if_replaced` that the restored key had been given up.

## Test

`test_an_erased_key_that_comes_back…` in `test_erased_and_copied.py` failed with that fix.
