# Bug 25: one scope's conflicts hid another's from the status

## How it showed
A team's stolen admin made up 4,100 teams with settled conflicts. `status` and the metric then showed no conflict, although another region had an open one. Ten open ones hid it as well.

## Cause
They showed the first page, by the teams' names. A page ends after 4,096 teams with settled conflicts.

## Fix
A thief's teams all lie in its scope. So beyond the first page they also show one conflict from each scope, the widest scopes first, in at most 64 looks (`meetsync-admin/src/inspector/flagged.rs`).
The other half of this bug, a thief that clears the flag by signing a higher version, is a matter of when a conflict is settled. It goes with bug 31.

## Test
`cli/flagged.rs`.

### Tests that were replaced
`status_passes_only_so_many_settled_teams_and_says_where_to_go_on` demanded an empty status behind 4,100 settled teams. It demands the same of a page now, with the same cursor, and that the status shows the conflict.

## What it cost
If the first page is not the last, the status reads up to 64 more, each of which may pass 4,096 settled teams. It may list more than ten conflicts.
A stolen admin can still crowd out conflicts within its own scope. The cursor leads to all of them.

## The independent check
The change was read, and its tests were run again. The replaced test still demands the empty page, and more of the status.
