# Bug 364: a full disk was blamed on the paper

Status: fixed

**Found by:** an independent check of the operator's commands.

## How it showed

A depot with a full disk imported a paper. The key was revoked, and its notice was refused. `import` advised to get that fact again from a device of this network. By reading, the console said "It may be forged or damaged".

## Cause

The advice was the same for every refusal.

## Fix

Both now name the disk, and `import` says to free space and import the same again. It still exits with 2, since the notice is what carries the revocation to devices that do not know the key.

## Test

`PaperOnAFullDisk` in `test_true_reasons.py` failed before. The console's words have no test.

## What it cost

Nothing.

## An independent check

The test passes with a release build. The change to `import` was only read beyond that, and the console's words were not checked.
