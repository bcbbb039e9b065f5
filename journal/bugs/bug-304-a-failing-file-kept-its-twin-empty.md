# Bug 304: a failing file of the spare kept its twin from being written

Status: fixed

**Found by:** an independent check of the fix of bug 209.

## How it showed

A daemon declined three revocations while the first file of its spare could not be opened. The twin was sound. After a restart it said yes for all three keys. With the twin failing instead, it kept them.

## Cause

The twin was written only after the first file had taken the write.

## Fix

The twin takes a write that has failed in the first file too, under an open stamp, if it has its room (`SpareFile::write`). The write still counts as failed, and is tried again.

## Test

`test_the_first_file_cannot_be_written` in `processes/never_forgotten/test_removed_copy.py`, which was seen to fail without the fix.

## What it cost

By reading: a disk that tears the same slot in both files now leaves a mark on the whole network, where it used to lead to a catching up.

## The independent check

On the library, 600 histories of five runs had failing writes and syncs, power losses and removed files. No key that had been kept got a yes. 69 ended in a refusal about another team, against 72 with this fix taken out, so that cost did not show.
