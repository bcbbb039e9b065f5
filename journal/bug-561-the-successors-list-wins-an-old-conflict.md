# Bug 561: after a handover, the successor's list wins an old conflict

**Found by:** an independent check of the fix of [bug 502](bug-502-a-handover-loses-the-previous-roster.md).

**Open.** No fix was tried.

## How it showed

The leaver and the successor each signed a version 2, so neither was ever in force. She and a third admin each settled that with a version 3, while apart. After the handover and her revocation, the successor's version 2 was in force instead of version 1. A key that only it listed was allowed. Bug 502's entry admits this limit.

## Cause

`FactsToCopy::fit_to` leaves out an earlier roster of a version that the successor has signed too, so that version is no longer in conflict.

## Test

`test_a_list_of_the_successors…` in `test_handover_limits.py` is expected to fail.
