# Bug 603: `join` believes a `fresh` mark that came from a backup

Status: fixed

**Found by:** an independent check of the fix of [bug 531](bug-531-join-without-credentials.md).

## How it showed

A folder was copied after `join` and before its welcome. Its key became an admin's, and enrolled someone. The copy was restored on a new disk, and joined an admin who had not heard of that key. The request carried the old key's revocation, so revoking the new key cut off the team.
With a copy from just after `meetsync key`, the request was made with the admin's key itself, whose consent lets the new sponsor revoke it. Neither happened without the file `fresh`. Both are older than the fix of bug 531.

## Cause

`first_request` asks only whether that file exists. `open_device` also asks `is_fresh_mark_copied`.

## Fix

`join` drops a copied mark, as a start does. The key then counts as one that may have had a team, so it is replaced and only named.

## Test

The two tests `test_a_backup_from_before_her_…` in `test_restored_keys.py` failed before.

## What it cost

A folder that is copied between `meetsync key` and `join` gets a new key, which is nobody's guardian.
