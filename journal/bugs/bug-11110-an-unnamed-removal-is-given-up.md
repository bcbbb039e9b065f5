# Bug 11110: a removal that the device cannot name is given up after a period

Status: limit A. **A full or damaged disk makes a device miss a removal, and nobody brings it for a whole period.** The device refuses during that period. If it has verified the roster and knows that its disk lacks it, it goes on refusing about that team. Otherwise it then answers as its witnesses do. It cannot tell whether a removal was among what it missed, and waiting without end would stop every team for good.

This is what [the quiet wait](../decisions/the-quiet-wait.md) leaves of [bug 371](bug-371-an-answer-before-the-remnants.md). It covers rosters that a peer has held back, those for which the list had no place, and those that only an undecodable record names.

A carrier that was wiped, and has caught up without noticing what it lost, closes the gap early.

**Test.** `a_removal_that_it_cannot_name_allows_nobody_after_a_period` in `meetings/same_facts/no_room/causes.rs`.
