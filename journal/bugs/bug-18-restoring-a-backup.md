# Bug 18: restoring a backup deleted the second copy

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
A depot was backed up, heard of a theft, and was restored with the field guide's commands. It then met the thief, and trusted it.

## Cause
The guide said to keep `store.revocations/`, but its commands removed the whole folder and put back an old one.
By reading, Android's own backup did the like: it would bring an old store to a phone with no newer second copy.

## Fix
The guide's backup leaves the second copy out. Its restore replaces `store/`, and neither deletes nor overwrites the second copy, even from a backup that has one.
The Android library's manifest turns backups off, and [the bindings' page](../../docs/bindings.md#what-the-app-keeps) says where the folder belongs on Android and iOS.

## Test
`test_restoring.py` takes the commands from the guide, and reads the manifest.

## What it cost
An Android app that wants backups must override the manifest, and then keep the folder in `noBackupFilesDir`.
The manifest is only read by that test: it has not been through Android's build tools. Nothing has run on a phone. From Android 12 on, the manifest does not stop a transfer to a new phone: only that folder does.
A restore by other commands, or onto a new disk, has no second copy to keep. That is bug 17.

## The independent check
By reading only. The spare lies in `store.revocations/` too, so the guide's commands keep it.
No rules were added for Android 12's transfer to a new phone. It copies both folders as they stand, so it brings back no old store, and a library's rules would clash with the app's own.
