# Bug 601: a restore before the first start ends the key in use if the store has caught up

Status: fixed

**Found by:** an independent check of the fix of [bug 552](bug-552-a-restore-before-the-first-start.md).

## How it showed

As in that bug, with a real `d65c0dc`. But the first command after the restore was `provision`, or only `secret.key` was copied back with its times, and the store stayed. The depot erased the key that it had in use, and after a meeting with the root that key was revoked. It did so before the fix too.

## Cause

`end_if_replaced` heeds the files' times only while the store has not caught up. In both cases it has by the time of the first look.

## Fix

The files' times count whether or not the store has caught up. They can only keep a secret.

## Test

The two tests `test_an_earlier_releases_folder_…` in `test_restored_keys.py` failed before. They remove the line and `ended-KEY` by hand.

## What it cost

If the times are wrong, an earlier release's old secret is kept until it is revoked or the next request is granted.
