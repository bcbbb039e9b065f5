# Bug 591: maintenance spun while the second copy could not be written

Status: fixed

**Found by:** an independent check of the fix of bug [299](bug-299-a-meeting-waits-while-orphans-are-listed.md), which caused it.

## How it showed

With the second copy on a full or read-only disk, one new fact made the daemon use most of a core, and write up to 1.4 MB of log a second.

## Cause

`Device::maintain` returned the copy's error before it came to the list of orphans. So that stayed due, and `needs_maintenance` kept saying yes. The bindings' threads run the same loop.

## Fix

The list of orphans gets its piece of work before any error is returned. So does the search for remnants, which stayed due in the same way.

## Test

`maintenance_rests_while_the_copy_cannot_be_written` in `library/store/second_copy.rs`, which runs the bindings' loop.

## What it cost

Nothing that was measured.
