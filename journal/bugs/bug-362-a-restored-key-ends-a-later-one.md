# Bug 362: a key from a backup ended a later one

Status: fixed

**Found by:** an independent check of the fix of [bug 281](bug-281-a-restore-destroys-a-key.md).

## How it showed

Since its backup a depot had moved, and had asked to move again. It lost `secret.key`, and the guide's restore brought back its first key, which had revoked itself. The next command erased the second, which was the only trusted one. With an admin's keys that happened before bug 280 too.

## Cause

The present key was taken to be later than every key that was put aside.

## Fix

If the folder's last request is not the present key's, the key that vouched for it is kept.

## Test

`test_nor_does_an_old_secret_key` in `test_restoring.py` failed before.

## What it cost

The device still starts with the restored key. To use the kept one, the operator must rename its `retired-KEY.key` to `secret.key`.

## An independent check

With the real programs, the test passes. But the fix believes the file `request`, which can come from the backup too. With the first key's own request the key in use is still erased: [bug 420](bug-420-an-old-key-and-its-request-end-a-later-key.md). With that of a void request an old secret is now kept: [bug 421](bug-421-an-old-request-keeps-an-old-secret.md), which this fix brought.
