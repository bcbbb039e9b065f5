# Bug 1016: a swap by hand raises a false flag at the next move

Status: fixed

**Found by:** [an independent check](../checks/check-of-the-tools.md), on real processes. It was never released.

## How it showed

An admin added a device's new key, and then removed the old one. After its next move, the third key was flagged as brought back.

## Cause

That key answers for the highest edit of any earlier one, which is the removal of the first.

## Fix

At first none. The signer could stop at the nearest earlier key that an edit has added, but needs an exception for a list that has a still earlier one. The flag errs on the safe side, and one `roster add` clears it.
It would need a second exception too: if an admin who has not heard of the moves drops the first key, the next move must not clear that true flag. This was thought through, and not built or measured.

## Test

`test_none_is_flagged_for_a_key_that_was_swapped_by_hand` in `test_nothing_unseen.py`.

## The end

The signer now leaves out the keys before one that an edit has added, unless the list still has them. The second exception was not needed: a key that was itself added never answered for those before it, so a move now keeps the flag as it was.
The test has lost its mark. An edit that was signed before this still raises the flag.
