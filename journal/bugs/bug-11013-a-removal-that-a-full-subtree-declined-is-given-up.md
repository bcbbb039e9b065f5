# Bug 11013: a removal that a full subtree has declined is given up after a period

Status: fixed.

**Found by** [an independent check of the changed tests](../checks/changed-tests-after-0.3.0.md). The case had been put under limit A with [bug 11110](bug-11110-an-unnamed-removal-is-given-up.md). But the device can name this roster, so the yes is a choice.

**Cause.** [The quiet wait](../decisions/the-quiet-wait.md) covers only the rosters that a disk has lost or declined. A thief can fill a subtree and have any number of rosters declined there, and the list has 64 places for those.

**Fix.** Such an entry turns quiet too, with the same refusal and the same cures as a lost roster. It stops only its own team, for which its signer could sign anything anyway, and it ends with her revocation. If a peer brings the roster in vain again, the entry is no longer quiet.

**Tests.** `a_removal_that_a_full_subtree_has_declined_allows_nobody_after_a_period`, and the two after it in `meetings/same_facts/no_room/unsampled.rs`.

**Cost.** If the only copy of a declined roster is lost, its team stays refused on that device until an admin signs a version as high, or the operator declares. Before, that took a period. No other refusal is added.

**What is left.** The list has 64 places for these. One that is pushed out, in the busiest subtree, is awaited for a period without its name, as in [bug 11110](bug-11110-an-unnamed-removal-is-given-up.md).
