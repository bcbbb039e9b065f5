# Bug 11904: heads start again at the first page in each meeting

Status: open (stall). A device that is far behind in a network of thousands of teams, and has only short meetings with peers that differ slightly, soon stops gaining teams. It goes on refusing the rest. Give it one long meeting, or provision it from a snapshot.

**Found by** an independent check of backlogs, on real daemons of release 0.3.0.

In a network of 3,200 teams, a device was asked about 457 after each of six meetings of 4 s. It refused 334, 283, 253, 241, 233 and 233. With equal peers it refused none after the fourth.

**Cause.** One new head makes a page differ, and pages are asked for in the same order each time, whatever the device can answer for already. The peer fetches those lists too. They bring few facts, so history starts while later pages are still unasked.

**Not fixed.** No fix has been attempted yet. Pages with a team that the device cannot answer for should go first, each with the pages of the admins above it. The figures are from before the fix of [bug 11300](bug-11300-a-finished-meeting-leaves-heads-behind.md), which changed the same code for partial devices.
