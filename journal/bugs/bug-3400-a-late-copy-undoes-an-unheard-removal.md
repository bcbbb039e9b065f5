# Bug 3400: `handover recover` undid a removal whose edit it never got

Status: fixed

**Found by** an independent check of late copies. **Fixed.** The fix of [bug 2770](bug-2770-a-copied-removal-counts-as-new.md#how-it-ended) bred one of its two ways.

Bea removed x, and omar edited on. Her edit was cut off before it reached alma, who saw only that omar's roster lacked x. Alma's recovery let x back in, with no dispute and no flag. It did so if she had once removed x and put him back, which was new, or if her version was as high as omar's, which was older.

A removal that the device did not hold counted as none. Now a member is disputed whenever the roster in force lacks him and is above her latest. So he is if it is above another admin's addition of him, unless it lists his device's earlier key.

Tests: the two `..._a_removal_that_she_never_gets` in `test_recovering_additions.py`.

Cost: one question for each such member.

The older way at first remained if only she had added him, since counting her own additions also disputes one that nobody opposed. The facts are the same, so the fix of [bug 3402](bug-3402-a-late-copy-overrules-a-settled-conflict.md) asks about both. It also asks about a device's new key, if the other list lacks its earlier ones.

Tests: `test_she_edits_past_the_unheard_removal_of_her_own_member`. `a_late_copy_lets_no_removed_device_in_under_its_new_key` passed before too.
