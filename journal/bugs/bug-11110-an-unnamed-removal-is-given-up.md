# Bug 11110: a removal that the device cannot name is given up after a period

Status: open (wrong yes). **A removal that a full or damaged disk has missed, and that nobody brings for a whole period.** The device refuses during that period. If it has verified the roster, it goes on refusing about that team. Otherwise it then answers as its witnesses do, and can allow the removed member. After mending the disk, let the device meet a peer that holds the latest rosters.

This is what [the quiet wait](../decisions/the-quiet-wait.md) leaves of [bug 371](bug-371-an-answer-before-the-remnants.md). It covers rosters that a peer has held back, those for which the list had no place, and those that only an undecodable record names.

A carrier that was wiped, and has caught up without noticing what it lost, closes the gap early.

**Test.** `a_removal_that_it_cannot_name_allows_nobody_after_a_period` in `meetings/same_facts/no_room/causes.rs`.

## Back among the known issues

This case was listed under what no system can do. Nobody else has checked its two histories.
