# Bug 167: the keys that the mark named were forgotten in the next run

Status: fixed

**Found by:** an independent check of the fix of bug 153.

## How it showed

The spare could write only its mark, which named 30 keys that the operator had revoked. In the next run the store was damaged too, and a thief called with 20 revocations. After another start and two meetings, the device said yes for those keys.
If the second run only declined more of a thief's own junk, the device refused for the whole network instead.

Both were shown on the library. With real daemons and a limit on the size of files, the second showed too. The first was not staged there.

## Cause

A start made bare keys of the names, with no subtrees. Once they no longer all fitted, it took those for a stranger's junk, which asks only for a catching up.

## Fix

The mark says of each key whether its revocation was declined, and maintenance looks up the subtrees. A declined key that can no longer be named marks its subtree, or the whole network while that is not known.

## Test

`and_one_that_it_cannot`, with its control, and `a_thiefs_junk_in_two_runs_marks_only_its_own_subtree` in `thieves/spare_syncs.rs`. Both were seen to fail without the fix.

An independent check staged up to three such runs and then the loss of either file, on the library only, and found no fault (`and_further_such_runs_and_the_loss_of_either_file`).

## What it cost

One more byte for each name in the spare's unreleased format.
