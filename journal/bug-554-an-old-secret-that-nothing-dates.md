# Bug 554: an old secret from a backup is kept if its sponsor has said nothing of it

**Found by:** an independent check of the fix of [bug 421](bug-421-an-old-request-keeps-an-old-secret.md).

**Open.** No fix was tried.

## How it showed

An admin's folder was backed up while a request was open. A later request was granted by a real `d65c0dc`, and her old secret was erased. She lost `ended-KEY`, and the restore brought the old secret back. It stayed through further meetings. It is still trusted, so a thief of the device holds it too.
An enrollment with the consent alone, through the API, does the same. The fix of bugs 420 and 421 brought it, and its journal had foreseen it. Before, the secret was erased again.

## Cause

The line in the restored file stops at the void request's key. Only `ended-KEY` or the sponsor's fact leads on to the present one. `request` says so too, and is not asked.

## Test

`test_an_old_secret_of_which_the_sponsor_…` in `test_key_order_limits.py` is expected to fail.
