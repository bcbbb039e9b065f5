# Bug 1020: a repeated addition is undone with no flag

Status: fixed

**Found by:** [the stories](../decisions/one-secret.md#the-stories), at seeds 9103025 and 9106005.

## How it showed

An admin ran `roster add` for a member who was listed already. The admin who had first added him was cut off, and a higher version lacked him. Nothing was flagged.

## Cause

Since [bug 1010](bug-1010-a-repeated-add-hides-a-removal.md) a repeated command records no edit, and the first edit no longer counts once it is cut off.

## Fix

To record the repeat as an addition brings back bug 1010, which gave an unflagged yes, where this gives a no. What is needed flags an absence and clears no removal, and the change that swaps a device's keys does just that. So a repeat is recorded as the key taking its own place. The format, the flag's code and the stories' judge are unchanged.

## Test

`test_one_that_was_repeated_is_flagged_when_the_first_falls` in `test_nothing_unseen.py`.
