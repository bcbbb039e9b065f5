# Bug 400: the judge said that events were skipped, after a backup from before a wipe was put back

**Found by:** the independent check of the frozen promises, at `ba525c28`.

## How it showed

[The plain run](../results/promise-checks.md) reported "no event is skipped" once, for a stream from 0. The device had lost a file of its log, mended that, and been backed up. It was then wiped several times, and at last put back from that backup.

The stream told of facts up to place 87 among the arrivals, and of 12 revocations whose notices stand at places 184 to 1,778. The judge took it to have got that far, and asked for all that lies between.

## Cause

The judge was wrong, as in [bug 75](bug-75-events-that-seem-skipped.md). A notice whose `via` a repair has lost waits where it lay, and its revocation is an event there.
`notices_that_may_have_waited` in `checker/judge/feeds.py` knew that of all 12 when the backup was taken. It forgot them at the wipe. A restore brings back the notices that were seen to be pending, but not those that it had only inferred from a repair.

The restored store lists the same 5,568 arrivals as it did before the backup. Given the notices that it knew at the backup, the judge finds nothing wrong with the same stream.

## Fix

Not made by this check, which changed no judge. The judge should keep that set with each backup, and add it again when that backup is put back. A trial of that found no violation of the events' rules in the same record.
Until then it can fail `plain`, `full` or `mixed` now and then.

## Test

None yet.

## What it cost

Nothing in the library.
