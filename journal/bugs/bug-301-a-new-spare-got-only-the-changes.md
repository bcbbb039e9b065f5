# Bug 301: a spare that was deleted got only the later changes

Status: fixed

**Found by:** an independent check of the fix of bug 208.

## How it showed

Two revocations waited in the spare of a daemon when both its files were deleted. It declined two more, and wrote those to new files. After a restart it said yes for the first two keys, although it had held them in memory all the time.

## Cause

A write made the file if it was missing, but the earlier entries still counted as durable until the hourly check. The new files were too short for a stamp, so no loss showed.

## Fix

Before each save the spare looks whether a file is gone or short. If so it takes the room and writes everything again (`Entries::save`). Maintenance saves every ten seconds while a whole revocation waits.

## Test

`test_the_files_go_while_some_wait` in `processes/never_forgotten/test_removed_copy.py`, which was seen to fail without the fix.

## What it cost

Two files are opened at each save.

**Left:** a restart before the next save finds that [every copy](bug-69-what-was-ever-held.md) is lost.

## The independent check

It held in [the attacks on bug 300](bug-300-a-removed-second-folder.md#the-independent-check), but does not cover [bare keys alone](bug-381-bare-keys-alone-are-not-written-again.md).
