# Bug 154: a device that was wiped just after a `join` passed for new

Status: fixed

**Found by:** an independent check of the fix of [bug 132](bug-132-joining-twice.md), which caused it.

## How it showed

A tablet that had not caught up held a thief's revocation. It ran `join`, and lost the store and its second copy before the next start. It then met only that thief, and was confirmed, and so a witness.

## Cause

`join` left the same mark as for a key that has never had a store, so the next start took the empty folder for the first.

## Fix

The mark is another file, `later-KEY`. It only tells the store that is there about that key, and a store that is made after it counts as a wiped one.

## Test

`WipedAfterAJoin` in `processes/nothing_unasked/test_joining.py`. It failed before, and its control passed.

## What it cost

Nothing.

## The independent check

With real processes, a tablet that held a thief's revocation ran `join`. Its store, or both folders, were then wiped or restored, and it met the thief. It was confirmed in none of the four cases, and was in all once it had met the root. With no loss it was confirmed by a meeting, a snapshot or a bundle, and also after joining twice.
