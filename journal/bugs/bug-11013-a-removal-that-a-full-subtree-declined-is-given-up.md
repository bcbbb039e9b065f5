# Bug 11013: a removal that a full subtree has declined is given up after a period

Status: open (wrong yes). **A removal that found no room in a full subtree.** The device refuses about that team until the roster comes, but for one period with room at most. If no peer has brought the roster by then, it allows the removed member. After you raise an allowance, let the device meet the admins of that subtree, or a peer that has their rosters.

**Found by** [an independent check of the changed tests](../checks/changed-tests-after-0.3.0.md). The case had been put under limit A with [bug 11110](bug-11110-an-unnamed-removal-is-given-up.md). But the device can name this roster, so the yes is a choice.

**Cause.** [The quiet wait](../decisions/the-quiet-wait.md) covers only the rosters that a disk has lost or declined. A thief can fill a subtree and have any number of rosters declined there, and the list has 64 places for those.

**Not tried.** Letting these entries turn quiet too.

**Test.** `a_removal_that_a_full_subtree_has_declined_allows_nobody_after_a_period` is marked.
