# Bug 331: a wrong clock hid a copy, and made an original look like one

Status: fixed

**Found by:** an independent check of the fix of [bug 181](bug-181-a-backup-from-before-the-upgrade.md), with real processes.

## How it showed

- A tablet's second copy was written after its clock had gone back. After a wipe it counted as put back, and a team that was alone refused about its admin. That fix caused this.
- A backup from before the upgrade was put back with `cp -a` while the clock was behind, as on a device that has lost its time. It said yes for its admin's thief.

The machine's clock was not set. The files were given the times that such a clock leaves, in the first case with `debugfs`.

## Cause

The only sign was a birth after the last write, which compares two readings of the clock.

## Fix

A write sets a file's times of writing and of change alike, and a copy does not. So a file on which they are equal is no copy.
One that was written after it last changed is (`File::is_dated_ahead`). A `chown` after the clock has gone back leaves that sign too, so a manifest is judged by it only at the upgrade.

## Test

`processes/nothing_lost/test_upgrading.py`: `test_a_backup_that_is_put_back_under_a_clock_…` failed without the fix, and `test_after_the_upgrade_such_times_cost_nothing` guards the other side.
For the false alarm, `a_file_that_was_written_after_the_clock_went_back_is_no_copy`, and on a real disk `scripts/comeback-disks`.

## What it cost

After such a `chown`, a folder that is then upgraded must catch up again, and a second copy that has not been written since remembers nothing after a wipe.

## What is left

An earlier release's empty [`fresh`](bug-223-a-backup-from-just-after-join.md) goes by the first sign alone.

## The independent check

With real processes, a folder of `d65c0dc` that was put back by `cp -a`, by `tar`, or with times ahead of the clock, refused about its admin. The original answered, also after a `chmod`. The machine's clock was not set.
One that was put back with times ahead, and got a `chmod` after the clock had passed them, answered. Its times are then those of such an original, so this is [bug 181](bug-181-a-backup-from-before-the-upgrade.md)'s rest.
