# Bug 563: a handover drops the history that does not fit, with no warning

Status: fixed

**Found by:** an independent check of the fix of [bug 502](bug-502-a-handover-loses-the-previous-roster.md).

**Open**, and narrowed: both cases that showed it are mended.

## How it showed

The leaver had two versions in each of 32 teams, the earlier with 1,024 members. Her previous version of a further team was not copied, so a late conflict brought back a member whom she had removed. With one team's long history instead, her fact of kind 7 was not copied, and an undone removal was not flagged. Both times `handover status` said that revoking her cost nothing. The entries of bugs 502 and 503 admit these limits.

## Cause

Earlier rosters and words shared what is left of 4,096 facts, and the words came after all rosters, however old.

## Fix

Each team's previous roster is copied whatever its size. That gives a stolen leaver two listed rosters for each team where it had one. Notices of their revoked members must still fit. Words have room of their own, of the same size.

## What is left

Deeper rosters and words are still cut short. The plan now names those teams as `cut_short`. So does `handover status`, for rosters (`test_what_is_left_out_is_named`). That is a warning, and no fix. A member comes back if every copied version of the team, which is two at least, comes into conflict. Without a bound a thief's flood would outlast the leaver, and a refusal would stop an honest leaver with a long history for good. `a_long_history_is_cut_short…` demands both.

## Test

`test_teams_that_leave_no_room…` and `test_a_history_that_leaves_no_room…` in `test_handover_limits.py`. `test_two_late_conflicts_beside_teams…` is expected to fail.

## What it cost

A handover can copy more: one roster for each team, and up to 4,096 facts of words.

## Since then

[A handover now copies everything or refuses](../decisions/whole-handovers.md).
