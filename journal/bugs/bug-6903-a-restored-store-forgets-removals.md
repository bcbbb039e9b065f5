# Bug 6903: a restored or wiped store allows the members that it had seen removed

Status: open (wrong yes). A device's store is restored from a backup or wiped, and its first witnesses have not heard of a removal that the device had held. It then allows the removed member until it meets a holder of that roster. Revocations are not affected. After a restore or a wipe, let the device meet a well-informed one first.

**Found by** [an independent check](../checks/full-and-restored-disks.md). No fix bred it.

A real daemon held a removal in each of 12 teams. Its `store/` was put back, as the field guide describes. It noticed the loss, caught up from two witnesses that had not heard, and allowed all 12. With the same records cut from its log, it refused about all 12.

**It is not forced.** [The gap's design](../decisions/the-gap.md#what-is-left) calls a wipe limit C. But the second folder is intact here, and shows that facts are gone. A device that has never held them has other bytes.

**The fix that suggests itself** is to open the gap wherever the store notes a loss. It was not built. Each restore and each wipe would then cost one period without answers about teams, or an operator's word, and the field guide has wiping as a usual cure. Keeping each team's highest version in the second folder would cost no refusals, but needs a new file.

**Test.** `nor_does_a_restored_store_answer_from_an_older_roster` in `lost_rosters.rs` is marked.
