# Bug 561: after a handover, the successor's list wins an old conflict

Status: fixed

**Found by:** an independent check of the fix of [bug 502](bug-502-a-handover-loses-the-previous-roster.md).

## How it showed

The leaver and the successor each signed a version 2, so neither was ever in force. She and a third admin each settled that with a version 3, while apart. After the handover and her revocation, the successor's version 2 was in force instead of version 1. A key that only it listed was allowed. Bug 502's entry admits this limit.

## Cause

`FactsToCopy::fit_to` left out an earlier roster of a version that the successor had signed too, so that version was no longer in conflict.

## Fix

That roster is copied like any other, so the version stays in conflict.

## Test

`test_a_list_of_the_successors…` in `test_handover_limits.py`.

## What it cost

[Bug 569](bug-569-a-settled-conflict-is-flagged-anew.md) is wider. Only the successor can sign the second list, so if that is the team's last conflict it is flagged as his own, until another admin signs a higher version. `a_settled_conflict_with_the_successor…` passed before, and is now marked with that bug. The fix stays, since a flag changes no verdict and this bug did.
