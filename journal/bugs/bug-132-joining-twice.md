# Bug 132: a new tablet that joined twice counted as wiped

Status: fixed

**Found by:** an independent tester of the operator's tools.

## How it showed

A new tablet scanned the wrong invitation, started, and joined again. After any number of meetings in its team it was unconfirmed, and refused even about itself.

## Cause

The second `join` makes a new key, and the store said that it was made with the first. Another key's store proves nothing about this key's past.

## Fix

`join` marks the new key as fresh if the device has never caught up. The next start notes that the store is older than that key, and the note counts for as long as the store has lost nothing.
Taking any key's new store for a fresh one was rejected: a wiped device could then be confirmed by borrowing one.

## Test

`processes/nothing_unasked/test_joining.py`. It fails without the fix, and its control passes.

## What it cost

Nothing but a small file. A device that is killed between making the key and marking it still counts as wiped.

## The independent check

With real processes, a device that was wiped between `join` and its next start passed for new: [bug 154](bug-154-wiped-after-a-join.md). With its second copy left, it still refused the thief.
