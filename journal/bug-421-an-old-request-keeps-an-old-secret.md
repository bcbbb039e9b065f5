# Bug 421: a request from a backup keeps an old secret on the device

**Found by:** an independent check of the fix of [bug 362](bug-362-a-restored-key-ends-a-later-one.md).

## How it showed

That fix brought it. An admin's folder was backed up while a request was open. She made another request, which was granted, and her old secret was erased. Then `request` was lost, and the guide's restore brought back the void request and the old secret.
The device kept that secret through further meetings, though its present key was trusted. An admin's old key is not revoked, so a thief of the device would hold it too. Before that fix it was erased again.

## Cause

If `request` is not the present key's, `end_retired_keys` takes the present key for the older one, and keeps the key that vouched. Here it is the request that is older.

## Fix

None has been tried. Undoing the fix of bug 362 would be worse, since that bug erased a device's only trusted key. Delete the `retired-KEY.key` by hand. By reading, the next request that is granted ends it too.

## Test

`test_an_old_request_keeps_no_old_secret` in `test_restoring.py` is marked as expected to fail. Its control, which keeps the latest request, passes.
