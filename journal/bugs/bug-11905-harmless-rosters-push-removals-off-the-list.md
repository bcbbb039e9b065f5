# Bug 11905: rosters that drop nobody push real removals off the list of the latest

Status: open (stall). After a restart, or an import of over 1,024 facts, a carrier can take ordinary rosters for removals. Real removals then lose their priority, and may not cross in a short meeting beside a backlog. The peer allows those members until they do. Let the meeting run to its end.

**Found by** an independent check of backlogs, on real daemons of release 0.3.0.

A carrier held ten removals, and then got 7,200 facts that removed nobody. After a meeting of 2 s on the weak link, a gate still allowed 7 to 10 of those members. With small commits and no restart it denied all ten.

**Cause.** `View::note_roster` compares a roster with its predecessor only while 1 to 1,024 facts are staged. In a longer commit, and in all that a start replays, every version above the first counts as a removal.

**Not fixed.** No fix has been attempted yet. The check's own rough prototype always compared, and all ten crossed. Its cost in a bulk load was not measured.

**Test.** `nor_do_they_in_a_long_commit` in `meetings/right_roster/latest_removals.rs` is marked.
