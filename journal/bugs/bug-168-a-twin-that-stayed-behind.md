# Bug 168: a failed write to the spare's twin was not tried again

Status: fixed

**Found by:** an independent check of the fix of bug 110.

## How it showed

A daemon that could not repair its store was handed twelve revocations, while the twin could not be opened for a moment. A minute later it was stopped, and the other file was lost. It then said yes for all twelve keys.

## Cause

A failure of the twin was only logged, so what waited was in one file until the whole spare was written again.

## Fix

The changes that the twin has not taken are kept in memory. They are tried again with each change of the spare, and by maintenance every ten seconds.

## Test

`test_a_lost_file_after_a_write_to_its_twin_has_failed` in `processes/test_spare.py`, which was seen to fail without the fix. An independent check read the fix, reran that test, and staged the two cases below with the real program.

## What it cost

A device whose twin keeps failing wakes every ten seconds.

**Fixed later, as bugs [208](bug-208-a-twin-hides-damage.md) and [209](bug-209-a-bad-sector-of-the-spare.md):** while the twin was behind, an old entry there hid damage to the same slot of the other file. A sector of either file that could not be read stopped all answers.
