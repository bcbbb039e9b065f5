# Bug 196: a wipe forgets whose word a fresh key repeats

Status: fixed

**Found by:** an independent check of the fix of [bug 103](bug-103-one-word-counts-twice.md), with real processes. That fix did not cause it.

## How it showed

A fresh key met only a thief. It lost its store but not the second copy, and took the thief's snapshot or bundle. A device that had lost both copies of the revocation met the thief and that key, and said yes for the thief. If the key met the thief again instead, or lost both folders, the device refused.

## Cause

With a whole second copy a device is taken to have forgotten nothing, so the signer is not noted. But the keys that it repeated were kept only beside the store.

The same happened to a fresh key that was wiped before it had heard anyone: its empty second copy was whole.

## Fix

As for [bug 170](bug-170-a-signer-that-only-repeats.md): the second copy speaks for a lost store, so its seal says whose word it holds. It has the repeated keys, and whether the device has never caught up. In that case the next witness or signer is still the first (`Ledger::has_heard_nobody`).
The same seal says that the copy remembers, so the one cannot be lost without the other. It says "has heard nobody" until the keys are written, so a kill between the two costs only a meeting.

To note the signer for every such device would be simpler, but a snapshot alone would then no longer bring a fleet back (`WholeSecondCopy`).

## Test

`processes/witnesses/test_one_word.py`: the three `test_a_fresh_key_that_was_wiped_…` that take a snapshot or a bundle failed without the fix.
An independent check killed a fresh key at each `rename` of its first meeting, `import` or `provision`, with and without a wipe afterwards. It then heard the thief again, by a meeting or a snapshot. None of those 104 stories gave a yes.

## What it cost

A field in the seal. The second copy's is renewed when the keys change, and at the first catching up.
