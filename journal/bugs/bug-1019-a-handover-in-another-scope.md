# Bug 1019: a handover waits for a key that has nothing to follow

Status: fixed

**Found by:** [the stories](../decisions/one-secret.md#the-stories), at seed 9110004.

## How it showed

An admin had two sponsors, for two teams, and one of them was handed over. `handover status` of the other said that she had yet to meet a device and sign again, which she never did. It was right to call the handover incomplete.

## Cause

Any chain from a handover counted as hers to follow, even one whose scope could not take her facts.

## Fix

It counts only if it gives the role and the scope that the leaver gave. Otherwise she is listed only as yet to be taken over.

## Test

`test_is_not_replaced_by_a_handover_in_another_scope` in `test_nothing_unseen.py`.
