# Bug 421: a request from a backup keeps an old secret on the device

Status: fixed

**Found by:** an independent check of the fix of [bug 362](bug-362-a-restored-key-ends-a-later-one.md).

## How it showed

That fix brought it. An admin's folder was backed up while a request was open. She made another request, which was granted, and her old secret was erased. Then `request` was lost, and the guide's restore brought back the void request and the old secret.
The device kept that secret through further meetings, though its present key was trusted. An admin's old key is not revoked, so a thief of the device would hold it too. Before that fix it was erased again.

## Cause

If `request` is not the present key's, `end_retired_keys` takes the present key for the older one, and keeps the key that vouched. Here it is the request that is older.

## Fix

The rule of [bug 420](bug-420-an-old-key-and-its-request-end-a-later-key.md), which does not ask `request` which key is the later one. The line in the restored file stops at the void request's key. But when the secret was first erased, its line was kept as `ended-KEY`, and that leads to the present key.
If that file is lost too, the old key's own signature for the new one will do, which [the sponsor's fact](../../docs/protocol.md#earlier-keys) carries.

## Test

`test_an_old_request_keeps_no_old_secret` in `test_restoring.py` failed before, and is unchanged. `test_an_admins_old_secret_that_has_come_back_is_erased` in `test_lost_key_files.py` loses every subset of the other files.

## What it cost

If `ended-KEY` is lost as well, and the sponsor ran an earlier release, nothing shows the order ([bug 554](bug-554-an-old-secret-that-nothing-dates.md)). The secret is then kept until it is revoked or the next request is granted, since it could be the later one.
