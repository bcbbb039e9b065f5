# Bug 195: a thief pushed its own key out of what a fresh key repeats

Status: fixed

**Found by:** an independent check of the fix of [bug 103](bug-103-one-word-counts-twice.md), which caused it, with real processes.

## How it showed

A thief's puppet was a fresh key's first witness. It said that it repeats the thief, and then 17 keys that it had made up. A device that had lost both copies of the revocation met the thief and the fresh key, and said yes for the thief. With 16 such keys it refused.

## Cause

A fresh key takes over what its first witness repeats, and then that witness's chain, and keeps each key where it first stands. So the thief's key stood first of 19, and a `Hearsay` has only the last 18.

## Fix

The list is cut to 18 before duplicates are dropped (now `Hearsay::that_fit`, which drops none). The witness's chain comes last, and so always stays.

## Test

`Crowded` in `processes/witnesses/test_one_word.py`, which failed without the fix. Its control passed.

## What it cost

Nothing.

## What is left

By reading: a thief can still fill the list, so that its key drops out at a further fresh key whose first witness is that one. That is [bug 221](bug-221-a-thief-drops-out-further-on.md).

## The independent check

`Crowded` passed on the release build of `54f717a4`, and failed on that of `cdeb40f1`. The check read the fix, found nothing, and staged no new attack.
