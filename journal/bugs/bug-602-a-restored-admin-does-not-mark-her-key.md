# Bug 602: a restored admin's request does not mark her old key, and her team falls with the new one

Status: fixed

**Found by:** an independent check of the fix of [bug 511](bug-511-an-app-does-not-say-that-it-was-an-admin.md).

## How it showed

A depot was backed up, promoted by the root with `--keep-key`, and enrolled someone. The backup was restored on a new disk, and the depot asked its first sponsor, who had not heard of the promotion, for a new key. She later revoked that. `revoke` ended the old key too, and the team was cut off. In the old folder the key was only named.
[Bug 291](bug-291-an-admins-earlier-key-is-revoked.md) had foreseen it, and it is older than the fix of bug 511.

## Cause

`was_admin` in `requesting.rs` reads only `admin-KEY` and the store, even if that has not caught up. Apps ask `may_have_been_admin`, which marks the key then.

## Fix

A start that finds a store that has not caught up, and was not made with the key, writes `doubted-KEY`. That goes once the store has heard two peers since one start, or a root, which is the library's rule for apps. It is a file because each command starts anew. While it is there a request marks the key as an admin's, and does not carry its revocation.
`test_that_backup_once_it_has_caught_up_…` shows that one peer does not end the doubt, and `test_a_wiped_device_that_has_met_a_root_…` that a root does.

## Test

`test_a_backup_from_before_a_promotion_…` in `test_restored_keys.py` failed before.

## What it cost

If a wiped or restored device asks for a new key before then, whoever revokes that is only shown the old one, and must revoke it by hand. A disk image still shows nothing (bug 28).
