# Bug 554: an old secret from a backup is kept if its sponsor has said nothing of it

Status: ended by [one secret](../decisions/one-secret.md)

**Found by:** an independent check of the fix of [bug 421](bug-421-an-old-request-keeps-an-old-secret.md).

**Open** if `request` is lost too. The case as it showed is fixed.

## How it showed

An admin's folder was backed up while a request was open. A later request was granted by a real `d65c0dc`, and her old secret was erased. She lost `ended-KEY`, and the restore brought the old secret back. It stayed through further meetings. It is still trusted, so a thief of the device holds it too.
An enrollment with the consent alone, through the API, does the same. The fix of bugs 420 and 421 brought it, and its journal had foreseen it. Before, the secret was erased again.

## Cause

The line in the restored file stops at the void request's key. Only `ended-KEY` or the sponsor's fact leads on to the present one. `request` says so too, and is not asked.

## Fix

If the present key's own request is vouched for by the old key, the old key came before. That is the same signature as in the sponsor's fact.

## Test

`test_an_old_secret_of_which_the_sponsor_…` in `test_key_order_limits.py` failed before. `…_of_which_no_request_tells_either` is expected to fail.

## What is still open

If `request` comes from the backup too, the folder has two enrolled admins' keys, a line that does not name the present one, and another key's request. So has the folder of [bug 362](bug-362-a-restored-key-ends-a-later-one.md), where `secret.key` is the older key and the one put aside is in use. To erase it there loses an admin's key, and the files' times are too weak a reason for that.
Only a line in `secret.key` itself could not be lost without the present key. That was not tried, since no earlier release could then start with that folder.

## How it ended

No secret is put aside, so none comes back beside the present one: see [one secret](../decisions/one-secret.md).
