# Bug 188: a device that had lost `credentials` was told to join or found

Status: fixed

**Found by:** an independent tester.

## How it showed

A root's `credentials` were deleted. Every command said that it is in no network yet. Following that advice, `join` put the root's key aside, and `found` began another network.

## Cause

A missing file was taken for a device that has never joined.

## Fix

If there is a store, the error says what is missing, and to put a copy back or `accept` a welcome from another device. `join` and `found` themselves are unchanged: both keep what they put aside.

## Test

`test_a_root_that_has_lost_its_credentials_is_told_how_to_get_them_back` in `processes/honest_refusals/test_true_reasons.py`, which also follows the advice. It fails without the fix.

## What it cost

Nothing.

## The independent check

A real tablet and an admin followed the advice, and were trusted and caught up.
