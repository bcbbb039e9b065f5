# Bug 3423: the history checker failed a roster that was numbered above a lost one

Status: fixed

**Found by** an independent check of the fix of [bug 371](bug-371-an-answer-before-the-remnants.md), which bred it. **Fixed**, in the judge.

## How it showed

Two of 14 runs like `test_real_run`, with more truncations, failed "highest roster wins". A coordinator lost its whole log, and with it version 1 of a team. It then signed version 2.

## Cause

A device now numbers its next roster above one that it awaits. The judge still counted on from what it holds.

## Fix

The judge also allows the version just above a missing roster that the device had before damage, or that its full disk may have declined. That must be higher than the usual one, by at most 256. If it may have signed a roster for that team which nobody saw, any such version passes.

## Test

`test_its_next_version_skips_only_one_that_it_has_lost` in `checker/tests/test_lost_rosters.py`. Both recorded runs pass too.
