# Bug 4503: a meeting that a cap stops leaves an unrelated enrollment behind

**Found by** the simulator, `--seed 4200006242`, which fails on `2d3048cc` too. **Open.**

Both devices allow one probe for each sponsor, and one of them only one in a meeting. After a run of empty probes, the meeting ends with "some facts could not be reconciled". A root's enrollment has not crossed, although it lies outside the subtrees that were left out. The cause was not traced, nor whether the usual caps can show it. No fix was tried.

**Test.** `a_meeting_brings_what_lies_outside_the_subtrees_that_it_leaves_out`, marked.
