# Bug 1620: one failed sync and a power cut raise the alarm

Status: fixed

**Found by** the simulator: 1605002796, 1605004062, 1605004536, 1605006881, 1605015120 and 1605019554, and 1604012068 with `--partial`. **Fixed.** It was a regression, from the fix of [bug 1031](bug-1031-a-disk-that-loses-all-but-the-label.md) (`322a5587`).

## What happens
A device has no second folder. One sync of its home fails, and the power is cut before the home has been saved again. From the next start it answers nothing and swaps only revocations, until `declare-current --handed-in-again`.
Facts that it alone has do not spread meanwhile. No small cap is needed. It breaks line 10 of the promises, but no judge saw a wrong yes or the loss of an acknowledged fact.

## Cause
A failed sync may drop what was written. `WalFile::save_once` then writes the label and syncs again, but does not write the records again. If the error has passed, that makes a label durable which counts records that are not.
Prints showed this in all seven: a failed sync of the only file, and then a start that finds one or two records too few.

## What was tried
All seven pass without that write of the label, but that brings back bug 1031, a wrong yes. All seven also pass if the records are written again first.

## Fix
The records are written again before the label, and the one sync covers both. The alarm still follows if that fails too, or is cut short, and only the label lands.

## Test
`one_failed_sync_and_a_power_cut_raise_no_alarm`. `an_only_wal_loses_records_to_a_failed_sync` has lost its mark.
