# Bug 106: a revocation that waited for its key was lost with one file, or pushed out by its thief

Status: fixed

**Found by:** an independent check of the fix of bug 3.

## How it showed

On real daemons, a full subtree declined a key's enrollment, and [kept its revocation](bug-03-tight-disks-and-crowds.md). `store/unpaid` was then deleted or overwritten. After a raise the enrollment came alone, and the device said yes.
In the library, the thief of that key enrolled it in its own full subtree too, brought that revocation first, and then flooded the list. The device said yes again.

## Cause

The list was one file. It had one entry for a key, under the first subtree in which that had come, so a flood there pushed it out.

## Fix

The list is kept beside the second copy too. A start joins the two, and writes them again if they differ. A key has an entry for each subtree in which it came.

## Test

`one_lost_or_damaged_file_…` in `cli/no_room.rs`, which fails with the program of `bf46362`, and `a_thief_that_brings_the_revocation_first_…` in `no_room/unpaid.rs`.

## What it cost

One more small file is written when the list changes. The file's layout has changed, which no release had.

## Independent check

On real daemons it found that a provision lost sight of the list: [bug 175](bug-175-a-snapshot-enrolls-a-key-that-waits.md), which is fixed. By reading it found no fault in the joining of the two files or in their shares.
