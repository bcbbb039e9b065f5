# Bug 563: a handover drops the history that does not fit, with no warning

**Found by:** an independent check of the fix of [bug 502](bug-502-a-handover-loses-the-previous-roster.md).

**Open.** No fix was tried.

## How it showed

The leaver had two versions in each of 32 teams, the earlier with 1,024 members. Her previous version of a further team was not copied, so a late conflict brought back a member whom she had removed. With one team's long history instead, her fact of kind 7 was not copied, and an undone removal was not flagged. Both times `handover status` said that revoking her cost nothing. The entries of bugs 502 and 503 admit these limits.

## Cause

Earlier rosters and words share what is left of 4,096 facts. `add_earlier_rosters` stops at the first roster that does not fit, and the words come after all rosters, however old. Nothing says what was left out.

## Test

`test_teams_that_leave_no_room…` and `test_a_history_that_leaves_no_room…` in `test_handover_limits.py` are expected to fail.
