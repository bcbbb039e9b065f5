# Bug 88: a restart forgot damage that had been found

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, among the limits that the documents admitted.

## How it showed

A device found a damaged fact and lost power before its repair began. After the start it called itself sound, and no repair was due.

## Cause

Only the first step of the repair recorded the damage on disk.

## Fix

Whoever finds damage writes a note at once (`store/damage_note.rs`), and a start reads it. It names the store and its last repair, so an old note says nothing. A compaction or a snapshot that could not be undone writes none, since a restart mends that.

## Test

`library/store/faults/unread.rs::damage_that_was_found_outlasts_a_power_loss_before_the_repair`, which was seen to fail without the fix.

## What it cost

The call that finds damage waits for three syncs.

**Left:** a disk that takes no write still forgets, until the damage is read again.

An independent check read it, and killed real daemons after an audit in [45 pairs of faults](bug-85-an-old-head-hid-a-loss.md#the-independent-check). It found no fault, but did not time a kill to fall before the repair.

## On a full disk

**Fixed.** If the note cannot be written, an empty one is made, which needs no block. A note that is empty or cannot be read now counts as damage, where it counted as none. That can cost a needless repair, which loses nothing. The test is `damage_that_was_found_on_a_full_disk_outlasts_a_restart`.
A disk that takes no change at all cannot remember anything.
