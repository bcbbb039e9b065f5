# Bug 568: a handover copies a thief's word, which clears the flag on the successor's own roster

Status: fixed

**Found by:** an independent check of the fix of [bug 503](bug-503-a-handover-loses-a-flag.md).

## How it showed

An admin removed a member, and the successor's higher version listed it again, which was flagged. The leaver's thief signed a fact of kind 6 for that member, and passed on no roster. `handover accept --yes` said that it was signing nothing, and the flag was gone, also after the leaver's revocation. The member stayed allowed. **That fix caused this:** before it, the flag stayed.

## Cause

The leaver's words are copied unlisted, whether or not a roster of hers goes with them. A word of kind 6 counts for every roster under the same chain, so the copy speaks for the successor's own.

## Fix

A leaver's word of kind 6 is copied only with the roster that it is about: her next above the version edited, which must list all its keys, and which the plan shows. It is left out if the successor has signed a version between the two or that same one, or if it names a member who is flagged as brought back by either.

## Test

`test_a_word_that_clears_the_flag…` in `test_handover_limits.py`, and `a_thiefs_word_clears_no_flag…` in `library/device/handover_history.rs`.

## What it cost

If the successor edited that team at the same time, a member whom the leaver put back knowingly can be flagged.
