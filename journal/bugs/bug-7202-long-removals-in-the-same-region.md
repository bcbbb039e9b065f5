# Bug 7202: a thief's long removals delay a removal in its region

Status: open (stall). It takes a backlog, and a stolen admin who signs very long rosters that drop members. A removal in another team of the same region then crosses seconds later, and the member is allowed meanwhile. Revoke the stolen admin, or let the meeting run longer.

**Found by** [an independent check](../checks/check-of-the-overtaking.md). **A fix bred it:** [the one queue](../decisions/news-overtakes.md).

**How it shows.** Real daemons on the standard link, with 2,500 removals in 5 regions, an honest removal, and then a thief's 150 removals of 1,000 members each. The times are those at which the gate held the honest removal, as dialer and as listener:

| the thief is in | release 0.2.0 | now |
| --- | --- | --- |
| another region | 0.71 s, 0.90 s | 0.74 s, 0.90 s |
| the same region | 0.68 s, 0.90 s | 1.74 s, 1.80 s |

**Cause, by reading.** The thief's 32 KB are charged to the region's own count for removals. The region's next removal waits until each other region has sent as much, and the 120 KB more that crossed fit four other regions. With 25 regions that would be about 6 s, which was not tried. Release 0.2.0 let no long roster overtake, and sent the short ones outside the shares.

**Why it is left.** Charging a long removal to a worse rank would let the thief take the other regions' share. A fix would have to share the pieces of a long fact down the tree.

**Test.** `it_overtakes_a_thiefs_long_removals_in_its_own_region` in `meetings/revocations_cross/overtaking.rs` is marked. The one before it is the control.
