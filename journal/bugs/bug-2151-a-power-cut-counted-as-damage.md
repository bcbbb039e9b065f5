# Bug 2151: a power cut in a shared write counted as damage

Status: fixed

**Found by** [an independent check](../checks/failing-disks-check.md) of the fix of [bug 85](bug-85-an-old-head-hid-a-loss.md), which bred it. **Fixed.**

Six peers called a depot at once, so their commits shared a write. The daemon was killed before the sync, and that write's first page was blanked, as a power cut can leave it. Nothing acknowledged was touched. Yet the start reported damage, and the depot was no longer caught up or confirmed. Release 0.2.0 drops that tail and goes on.

## Cause

Whole commits behind a spoilt one were taken as proof that it had been synced.

## Fix

A sector that was never written reads as zeros. So `check_torn` takes the tail for a torn write if a blank sector lies before those commits. Other spoilt bytes are still damage.

To undo that part of bug 85's fix would also have done, but would miss those. To mark the end of each write would need a new format.

The test is `a_power_cut_that_loses_any_one_sector_of_a_write_of_many_commits_is_no_damage`.

## What it cost

Behind three old copies of the head, a sector that has been blanked passes for a power cut again, as in 0.2.0. The files are the same, so that is forced.

**Left:** on a file system that shows old bytes in place of zeros, such a power cut still costs a repair and a meeting.
