# Bug 723: `provision` loses `dropped-keys` if it cannot read that file

Status: fixed

**Found by:** reading the fix of [bug 295](bug-295-a-provision-forgets-the-dropped-keys.md).

## How it showed

The file could not be opened during a `provision`, which exited 0 with a new store that lacked it. So a key that had been cut off passed for new.

## Cause

A failed read counted as an empty note. A compaction would have replaced the note in the same way.

## Fix

Both now fail, and name the file and the cure: try again, or delete it.

## Test

`test_nor_does_one_that_cannot_read_the_note` in `test_two_faults.py`. It failed before.

## What it cost

A file that stays unreadable stops both until a person deletes it. `enroll` still went without it, and a note that failed its checksum was still lost: that was [bug 726](bug-726-enroll-goes-without-the-note.md).
