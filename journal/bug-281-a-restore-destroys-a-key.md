# Bug 281: the guide's restore destroyed a key made since the backup

**Found by:** an independent tester of the operator's tools.

## How it showed

A depot was backed up, moved to a new key, and was restored with the field guide's commands. Its only trusted key was gone. It had the old one again, which had revoked itself.

## Cause

`tar` wrote the backup's `secret.key`, `credentials` and nicknames over those in the folder.

## Fix

The restore replaces `store/`, and puts back only the other files that are missing (`--skip-old-files`).

## Test

`test_restoring.py` takes both blocks of commands from the guide. `…_keep_a_key_that_was_made_since` and `…_keep_the_key_of_an_open_request` failed before. The fix has had no independent check.

## What it cost

A damaged file must be moved aside before the restore brings it back. The option is GNU tar's.
