# Bug 560: a leaver's removal after the accept is left behind with no warning

**Found by:** an independent check of the fix of [bug 502](bug-502-a-handover-loses-the-previous-roster.md).

**Open.** No fix was tried.

## How it showed

The successor accepted. The leaver then removed a member in version 3, and the successor made version 4 of that. `handover status` said that revoking her cost nothing. After her revocation another version 4 came, from an admin who had been out of range. Version 2 was then in force, and the member was allowed. With a second `handover accept` before the revocation, it was denied. That happened before the fix too.

## Cause

`handover status` looks only at the roster in force, and not at whether the leaver's earlier rosters have been copied.

## Test

`test_a_removal_that_the_leaver_signs_after…` in `test_handover_limits.py` is expected to fail.
