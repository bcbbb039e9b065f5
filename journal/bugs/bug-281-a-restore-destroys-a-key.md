# Bug 281: the guide's restore destroyed a key made since the backup

Status: fixed

**Found by:** an independent tester of the operator's tools.

## How it showed

A depot was backed up, moved to a new key, and was restored with the field guide's commands. Its only trusted key was gone. It had the old one again, which had revoked itself.

## Cause

`tar` wrote the backup's `secret.key`, `credentials` and nicknames over those in the folder.

## Fix

The restore replaces `store/`, and puts back only the other files that are missing (`--skip-old-files`).

## Test

`test_restoring.py` takes both blocks of commands from the guide. `…_keep_a_key_that_was_made_since` and `…_keep_the_key_of_an_open_request` failed before.

## What it cost

A damaged file must be moved aside before the restore brings it back. The option is GNU tar's.

## An independent check

It ran the guide's commands after the loss of the key, the credentials, both, the second copy, the request, and the settings and nicknames. Each time a key that was revoked since the backup got no yes, and the device worked after a meeting. With a move and an open request since the backup it found [bug 360](bug-360-the-voucher-of-a-request-is-erased.md) and [bug 362](bug-362-a-restored-key-ends-a-later-one.md).
