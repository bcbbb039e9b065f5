# Bug 11906: a team whose highest version is in conflict waits for the whole backlog

Status: fixed.

**Found by** an independent check of backlogs, on real daemons of release 0.3.0.

A device lacked 26,000 facts of 360 teams. It answered for 354 after one meeting of 2 s. The six teams in conflict were still refused after five, although each needed one more roster.

**Cause.** An answer about such a team cannot rest on heads, which is right. But the leader asked ahead only about the two devices' own teams, so nothing fetched the rosters that would end the refusal.

**Fix.** Beside a backlog, once the heads have crossed, the leader asks about the rosters of those teams apart (`reconcile/disputed_teams.rs`). It asks about the highest nine versions first, since a leader that is behind would otherwise ask for the team's whole history. It needs no new message. The questions take their subtrees' shares, and not that of the own teams, or a thief's conflicts would get half of the link.

A meeting does so for 32 teams, which are shared down the tree. Further teams in conflict, and a team with over 12 admins, still wait for the backlog. So do all if the side that was dialed runs release 0.3.0.

**Test.** `a_team_whose_highest_version_is_in_conflict_is_answered_after_two_short_meetings` in `meetings/right_roster/heads.rs` was marked.

**Cost.** A question for each admin of such a team, in each meeting that has a backlog. No answer is refused that was not before.
