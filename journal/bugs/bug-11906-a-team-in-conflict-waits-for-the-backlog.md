# Bug 11906: a team whose highest version is in conflict waits for the whole backlog

Status: open (stall). A device that is far behind refuses about a team whose highest roster version is in conflict, until it has fetched that team's history. That can take as long as the whole backlog. Have an admin settle the conflict, or let a meeting run to its end.

**Found by** an independent check of backlogs, on real daemons of release 0.3.0.

A device lacked 26,000 facts of 360 teams. It answered for 354 after one meeting of 2 s. The six teams in conflict were still refused after five, although each needed one more roster.

**Cause.** An answer about such a team cannot rest on heads, which is right. But the leader asks ahead only about the two devices' own teams, so nothing fetches the rosters that would end the refusal.

**Not fixed.** No fix has been attempted yet. Once the heads show a conflict, the leader could ask about that team as about its own.

**Test.** `a_team_whose_highest_version_is_in_conflict_is_answered_after_two_short_meetings` in `meetings/right_roster/heads.rs` is marked.
