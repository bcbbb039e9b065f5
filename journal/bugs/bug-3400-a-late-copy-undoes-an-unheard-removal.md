# Bug 3400: `handover recover` undid a removal whose edit it never got

**Found by** an independent check of late copies. **Partly fixed.** The fix of [bug 2770](bug-2770-a-copied-removal-counts-as-new.md#how-it-ended) bred one of its two ways.

Bea removed x, and omar edited on. Her edit was cut off before it reached alma, who saw only that omar's roster lacked x. Alma's recovery let x back in, with no dispute and no flag. It did so if she had once removed x and put him back, which was new, or if her version was as high as omar's, which was older.

A removal that the device did not hold counted as none. Now a member is disputed whenever the roster in force lacks him and is above her latest. So he is if it is above another admin's addition of him, unless it lists his device's earlier key.

Tests: the two `..._a_removal_that_she_never_gets` in `test_recovering_additions.py`.

Cost: one question for each such member.

The older way remains if only she had added him: `test_she_edits_past_the_unheard_removal_of_her_own_member` is marked. Counting her own additions too was tried. It also disputed an addition that nobody opposed, and failed `test_a_conflict_is_settled_with_the_changes_of_both`.
