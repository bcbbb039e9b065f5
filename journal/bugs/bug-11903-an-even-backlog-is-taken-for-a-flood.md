# Bug 11903: an even backlog is taken for a flood, so history does not wait for the heads

Status: open (stall). If two devices each lack thousands of the other's facts, in a network of few regions, a short meeting can carry old rosters ahead of the latest ones. Most teams then stay refused, and removals come late. The same two devices repeat the mistake. Let them meet for longer, or meet another peer.

**Found by** an independent check of backlogs, on real daemons of release 0.3.0.

With 360 teams in 6 regions, 4 to 6 of 10 pairs refused over 200 teams after 4 s on the weak link. The others answered for all. With 30 regions it never showed.

**Cause.** `Task::divide` lets a rough estimate say that one region stands out. `is_lopsided` then lifts the hold on history for the whole meeting. The estimate has no salt.

**Not fixed.** No fix has been attempted yet. The check's own rough prototype ignored `is_lopsided` there, and 0 of 10 pairs failed. It was not tried against floods.
