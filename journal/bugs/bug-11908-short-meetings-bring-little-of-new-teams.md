# Bug 11908: short meetings bring next to nothing of a few hundred new teams

Status: fixed.

**Found by** an independent check of the limits, on real daemons of release 0.3.0.

A device lacked 400 teams of 16. In its first 8 meetings of 3 s it stored 4% of the facts that were sent, against 72% if the teams had no rosters. It did not show with 100 teams.

**Cause.** Rosters are sent ahead of their members' enrollments, and name those members by prefixes that the receiver cannot resolve. Each retry queues behind all other teams' first attempts. The next meeting guesses in the same way.

**Fix.** This is [bug 12550](bug-12550-short-meetings-bring-nothing-of-new-teams.md), which has the fix, its cost and its test. This file was left open by mistake. The check's script passes: 60% of the facts that were sent are stored, against 68% in its control.
