# Bug 196: a wipe forgets whose word a fresh key repeats

**Open.** **Found by:** an independent check of the fix of [bug 103](bug-103-one-word-counts-twice.md), with real processes. That fix did not cause it.

## How it showed

A fresh key met only a thief. It lost its store but not the second copy, and took the thief's snapshot or bundle. A device that had lost both copies of the revocation met the thief and that key, and said yes for the thief. If the key met the thief again instead, or lost both folders, the device refused.

## Cause

With a whole second copy a device is taken to have forgotten nothing, so the signer is not noted. But the keys that it repeated were kept only beside the store.

## Fix

None was tried, for want of time. The second copy's seal would have to keep those keys, and give them back after a wipe.
To note the signer for every such device would be simpler, but a snapshot alone would then no longer bring a fleet back (`WholeSecondCopy`).

## Test

`processes/test_one_word.py`: the two `test_a_fresh_key_that_was_wiped_and_took_…`, which are expected to fail, and their control.
