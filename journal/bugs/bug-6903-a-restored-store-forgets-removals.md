# Bug 6903: a restored or wiped store allows the members that it had seen removed

Status: fixed

**Found by** [an independent check](../checks/full-and-restored-disks.md). No fix bred it.

A real daemon held a removal in each of 12 teams. Its `store/` was put back, as the field guide describes. It noticed the loss, caught up from two witnesses that had not heard, and allowed all 12. With the same records cut from its log, it refused about all 12.

**It is not forced.** [The gap's design](../decisions/the-gap.md#what-is-left) calls a wipe limit C. But the second folder is intact here, and shows that facts are gone. A device that has never held them has other bytes.

**Fix.** The second folder keeps [the names of the highest rosters](../decisions/roster-names.md), and a store awaits those that it lacks before it counts as caught up. To open the gap at each loss was simpler, but each wipe would have cost a period without answers about teams.

**Tests.** `nor_does_a_restored_store_answer_from_an_older_roster` in `lost_rosters.rs` has lost its mark. `roster_names.rs` has the other cases, and `test_restored_removals.py` runs real daemons.
