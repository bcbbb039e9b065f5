# Bug 13306: a rival of a lost roster came into force, unflagged

Status: fixed.

**Found by** an independent check of the core, on real daemons, in 6 runs of 6 and in its random runs. Release 0.3.0 has it too.

A device lost one admin's version 2, and got another version 2 with a further member. It refused for one period, and then allowed that member with no conflict flagged. Other devices gave version 1 and a conflict.

**Cause.** The same as in [bug 13305](bug-13305-a-lost-removal-behind-a-version-that-falls.md). Only the versions were compared.

**Fix.** An equal version answers only if its list matches the hint that the entry has of the lost list. The entry for a roster that was declined by a full subtree has no hint, so it needs that very roster or a higher version.

**Cost.** Signing the lost version again with another list no longer ends the refusal. The refusal has always asked for a higher version, and the tools choose one.

**Test.** `a_rival_of_the_lost_roster_does_not_answer`. The test `it_ends_with_the_roster_or_with_any_version_as_high` demanded the wrong answer, since its "same" version put the removed member back. That case now has the lost list, signed by a root.
