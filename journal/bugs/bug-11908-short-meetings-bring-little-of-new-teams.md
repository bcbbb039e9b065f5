# Bug 11908: short meetings bring next to nothing of a few hundred new teams

Status: open (stall). If a device lacks a few hundred new teams, its first short meetings on a weak link store almost nothing of what is sent. It catches up in the end, after about twice as many meetings. Give it one long meeting, or import a bundle.

**Found by** an independent check of the limits, on real daemons of release 0.3.0.

A device lacked 400 teams of 16. In its first 8 meetings of 3 s it stored 4% of the facts that were sent, against 72% if the teams had no rosters. It did not show with 100 teams.

**Cause.** Rosters are sent ahead of their members' enrollments, and name those members by prefixes that the receiver cannot resolve. Each retry queues behind all other teams' first attempts. The next meeting guesses in the same way.

**Not fixed.** No fix has been attempted yet. After the first such failure, a meeting could spell the members out.
