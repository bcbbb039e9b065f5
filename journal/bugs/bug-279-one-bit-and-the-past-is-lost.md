# Bug 279: one flipped bit could still make a device catch up again

Status: fixed

**Found by:** an independent tester of the core.

## How it showed

In two ways a repair lost no fact, and the device then refused everything as `not_caught_up`:

1. The bit was in the checksum that ends a file of the log, and the index was flushed before the repair.
2. The process was killed at the very end of the repair.

## Cause

1. A flush takes the sum of those checksums from the disk. The repair put the bit right, and then took the log for another one.
2. The repair replaced the head before it wrote the manifest. The next run found no head, or one that was ahead of the log.

## Fix

1. The repair accepts a sum that is off by one bit.
2. A repair that lost nothing writes the manifest first, and then moves the head in place, as a compaction does.

## Test

`FlippedBeforeAFlush` in `processes/nothing_lost/test_one_bit.py`, and `a_crash_at_any_point_of_the_repair_…` in `library/store/damage.rs`. Both fail without the fixes. The tester's script killed real daemons at the head's write and sync. They now stay caught up there, and the repair is over by then.

## What it cost

The check that the log is the one that was indexed has 26 bits in a repair, and not 32.

## An independent check

It killed a real daemon at each write, sync, rename and removal of a repair (66 runs), and each stayed caught up with all its facts. An I/O error at each write, sync and rename found [bug 365](bug-365-a-failed-write-at-the-end-of-a-repair.md).
After a repair it put back old copies of the head, the acknowledgement, the manifest and the log, or emptied the last file, in 40 combinations. No device that had lost a fact stayed caught up. A snapshot that shared the flipped file could be provisioned afterwards. Power loss was tried only by the library's test.
