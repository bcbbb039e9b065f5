# Bug 1011: `roster sign` with an old list undid a removal unflagged

Status: fixed

**Found by:** [an independent check](../checks/check-of-the-tools.md), on real processes.

## How it showed

An admin whose device had heard of another's removal signed her usual list again. She was shown nothing, and nothing was flagged. The same list through the API or the bindings was flagged.

## Cause

The library takes a basis as the sign that the caller has read the roster in force. The command sent one although no person had.

## Fix

`roster sign` sends a basis only when it has shown a conflict. A whole list that leaves out another's addition still counts as a removal: not to record that would let the removal be undone unseen, which is worse.

## Test

`test_by_a_whole_list_from_before` in `test_nothing_unseen.py`.
