# Bug 133: an app that changed its working directory wrote into the wrong folder

Status: fixed

**Found by:** an independent tester of the clients and connectors.

## How it showed

An app opened a device by a relative path, and then changed its working directory. It never caught up, though its meetings were complete. If the new directory had a store of the same name, it wrote its manifest and index into that one.

## Cause

A folder kept its path as it was given, and opened each file by that.

## Fix

The path is made absolute when the folder is opened.

## Test

`test_working_directory.py` in the bindings' tests. Its two tests fail without the fix, and its controls pass.

## What it cost

Nothing. A folder must still not be renamed while its device runs.

## The independent check

The first was by reading only, and it found nothing.

A second check ran a daemon with a relative `--dir`, and found [bug 201](bug-201-a-removed-working-directory.md). It did not run the bindings.
