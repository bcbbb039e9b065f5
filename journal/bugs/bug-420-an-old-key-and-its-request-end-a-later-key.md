# Bug 420: a key from a backup, with its request, ends a later key

Status: fixed

**Found by:** an independent check of the fix of [bug 362](bug-362-a-restored-key-ends-a-later-one.md).

## How it showed

Since its backup a depot had moved, and had asked to move again. It lost both `secret.key` and `request`, and the guide's restore brought back those of its first key, which had revoked itself. Once it had imported the facts, it erased its second key, which was the only trusted one. That happened before the fix of bug 362 too.

## Cause

`end_retired_keys` tells a restored key only by a `request` that is another key's. Here the two agree, so the present key is taken for the latest.

## Fix

No file says which key is the latest, since any can come from a backup. But "this key followed that one" stays true in every copy. So each `retired-KEY.key` ends in a line that says whether the key was in use, and names the keys that were made while it was held (`folder/key_order.rs`). That line cannot be lost without the key.

**A key that was in use is erased only if it is revoked, or on evidence that an enrolled key has followed it.** That is the present key, or the one that has vouched for the open request. A key that comes back from a backup is not the last on that line, and so ends nothing. `request` and `credentials` can only keep a key for longer.
A key counts as in use if the store, the credentials or another file shows that when it is put aside, or if the store has not caught up and so cannot tell. The key of a void request ends as before.

A file of an earlier release has no line. It is taken for older than the present key, and gets its line at the first start, unless the present key has itself been put aside, or this one has vouched for another key's request.

Ordering the keys by the credentials was turned down, since they can come back with the other two files.

## Test

`test_nor_does_an_old_secret_key_with_its_request` in `test_restoring.py` failed before, and is unchanged. `test_lost_key_files.py` loses every subset of `secret.key`, `request`, `credentials`, `ended-*` and `admin-*`, for a device and an admin, with and without an open request in the backup. After each restore it also makes a request with whatever key has come back.

## What it cost

- `d65c0dc` and `1673254b` do not read a key file with that line. After a downgrade, delete the line to make a further request with a key that is put aside, or to use it again. OpenSSH reads it as before.
- A small file, `ended-KEY`, for each erased key.
- The device still starts with the restored key. It holds the later secret until the operator renames that to `secret.key`, or a new request is granted.

## An independent check

It found bugs [552](bug-552-a-restore-before-the-first-start.md), [553](bug-553-a-forgotten-key-passes-for-a-void-one.md), [554](bug-554-an-old-secret-that-nothing-dates.md) and [555](bug-555-a-granted-request-that-comes-back.md), whose fixes amend the rule above.
