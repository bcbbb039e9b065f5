# Bug 560: a leaver's removal after the accept is left behind with no warning

Status: fixed

**Found by:** an independent check of the fix of [bug 502](bug-502-a-handover-loses-the-previous-roster.md).

## How it showed

The successor accepted. The leaver then removed a member in version 3, and the successor made version 4 of that. `handover status` said that revoking her cost nothing. After her revocation another version 4 came, from an admin who had been out of range. Version 2 was then in force, and the member was allowed. With a second `handover accept` before the revocation, it was denied. That happened before the fix too.

## Cause

`handover status` looks only at the roster in force, and not at whether the leaver's earlier rosters have been copied.

## Fix

`handover status` is not complete while the leaver's highest roster of a team has no copy that outlives her. It lists her in `to_take_over`, and says to accept again, which copies the earlier ones too. It does not check each earlier roster, since some are never copied (bug 563), nor those of admins below her, who copy their own.

## Test

`test_a_removal_that_the_leaver_signs_after…` in `test_handover_limits.py`.

## What it cost

One more scan of each team in a preview; not measured. If the successor is no admin of such a team, an admin who is must accept too.
