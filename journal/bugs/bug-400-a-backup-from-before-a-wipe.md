# Bug 400: the judge said that events were skipped, after a backup from before a wipe was put back

Status: fixed

**Found by:** the independent check of the frozen promises, at `ba525c28`.

## How it showed

[The plain run](../checks/earlier-promise-checks.md) reported "no event is skipped" once, for a stream from 0. The device had lost a file of its log, mended that, and been backed up. It was then wiped several times, and at last put back from that backup.

The stream told of facts up to place 87 among the arrivals, and of 12 revocations whose notices stand at places 184 to 1,778. The judge took it to have got that far, and asked for all that lies between.

## Cause

The judge was wrong, as in [bug 75](bug-75-events-that-seem-skipped.md). A notice whose `via` a repair has lost waits where it lay, and its revocation is an event there.
`notices_that_may_have_waited` in `checker/judge/feeds.py` knew that of all 12 when the backup was taken. It forgot them at the wipe. A restore brings back the notices that were seen to be pending, but not those that it had only inferred from a repair.

The restored store lists the same 5,568 arrivals as it did before the backup. Given the notices that it knew at the backup, the judge finds nothing wrong with the same stream.

## Fix

The judge keeps that set with each backup, and adds it again when that same backup is put back. A later wipe or a new disk clears it, as before.

## Test

`test_a_backup_brings_back_the_notices_that_waited_in_it` in `checker/tests/test_events.py` fails without the fix.
`test_but_no_other_does_and_nothing_else_may_be_skipped` shows that the judge still refuses the stream with no restore, with another backup, or with a roster left out.

An independent check, which did not write the change, found it as strict as the rule, and did not narrow it:

- The first test failed on the old judge. With the change, all 78 tests of the checker passed.
- The judge refused eight more doctored stories: a wipe or a new disk after the restore, a backup from before the notice, a backup overwritten after the wipe, damage to the index instead of the log, and a stream without the revocation or without either roster. It accepted two honest ones.
- The kept record of the run that showed the bug was judged again with the same `--skew 0.01`: 0 violations. Only one count changed, the events judged, from 37,561 to 37,524. No new run was recorded.

## What it cost

Nothing in the library.
