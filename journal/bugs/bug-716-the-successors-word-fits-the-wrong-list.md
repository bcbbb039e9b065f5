# Bug 716: a handover flags a member whom the successor put back himself

Status: fixed

**Found by:** random edits, compared with and without a handover.

**Open.** No fix was built.

## How it showed

The successor removed a member in a version that was in conflict with the leaver's, and then put it back. After the handover that was flagged as an undone removal. No verdict changed. It happens at `5d26e6ab` too.

## Cause

As in [bug 569](bug-569-a-settled-conflict-is-flagged-anew.md), he comes to sign both lists of that version. His fact of kind 7 names only the version. It meant that his list dropped the member, and beside the copy it also reads as "only kept".

## Why it stays open

The fix of [bug 503](bug-503-a-handover-loses-a-flag.md) signs the same word beside the same two lists, and means "only kept". To read it the other way would lose a true flag. The word would have to name its list, which is a new format.

## Test

`a_member_whom_the_successor_dropped_and_put_back…` in `handover_history.rs` is expected to fail.

## Since then

[Edits are now recorded](../decisions/roster-edits.md), and a handover copies them.
