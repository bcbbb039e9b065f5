# Bug 11905: rosters that drop nobody push real removals off the list of the latest

Status: fixed.

**Found by** an independent check of backlogs, on real daemons of release 0.3.0.

A carrier held ten removals, and then got 7,200 facts that removed nobody. After a meeting of 2 s on the weak link, a gate still allowed 7 to 10 of those members. With small commits and no restart it denied all ten.

**Cause.** `View::note_roster` compared a roster with its predecessor only while 1 to 1,024 facts were staged. In a longer commit, and in all that a start replays, every version above the first counted as a removal.

**Fix.** It always compares. A commit has read the predecessor beforehand anyway, outside its lock.

**Test.** `nor_do_they_in_a_long_commit` in `meetings/right_roster/latest_removals.rs` was marked.

**Cost.** A start, a repair and a compaction read one more record for each roster that they index. No answer is refused that was not before.
