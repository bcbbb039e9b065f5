# Bug 173: a second copy that was filled from a thief's snapshot counted as whole

Status: fixed

**Found by:** an independent check of the fix of [bug 103](bug-103-one-word-counts-twice.md), part c, with real processes.

## How it showed

A tablet with a new disk took the snapshot of its revoked admin, and refused about that admin. It then lost its store again, met the thief, and said yes.

## Cause

The second copy's seal said that it remembers as soon as the store was confirmed, which a snapshot does. That clears the device's own chain after a wipe.

## Fix

It says so only once the wait for a second word has ended.

## Test

`processes/witnesses/test_one_word.py`: `OwnAdmin`, which failed without the fix.

## What it cost

A device that is wiped again before its second word comes back like one with a new disk.

## The independent check

The fix was read, and its test run. The [stories for bug 103](bug-103-one-word-counts-twice.md#the-independent-check-of-a-b-and-d) found nothing against it.
