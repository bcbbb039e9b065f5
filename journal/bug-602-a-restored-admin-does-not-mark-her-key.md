# Bug 602: a restored admin's request does not mark her old key, and her team falls with the new one

**Found by:** an independent check of the fix of [bug 511](bug-511-an-app-does-not-say-that-it-was-an-admin.md).

**Open.** No fix was tried.

## How it showed

A depot was backed up, promoted by the root with `--keep-key`, and enrolled someone. The backup was restored on a new disk, and the depot asked its first sponsor, who had not heard of the promotion, for a new key. She later revoked that. `revoke` ended the old key too, and the team was cut off. In the old folder the key was only named.
[Bug 291](bug-291-an-admins-earlier-key-is-revoked.md) had foreseen it, and it is older than the fix of bug 511.

## Cause

`was_admin` in `requesting.rs` reads only `admin-KEY` and the store, even if that has not caught up. Apps ask `may_have_been_admin`, which marks the key then.

## Test

`test_a_backup_from_before_a_promotion_…` in `test_restored_keys.py` is expected to fail.
