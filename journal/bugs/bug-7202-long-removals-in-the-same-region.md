# Bug 7202: a thief's long removals delay a removal in its region

Status: fixed

**Found by** [an independent check](../checks/check-of-the-overtaking.md). **A fix bred it:** [the one queue](../decisions/news-overtakes.md).

**How it shows.** Real daemons on the standard link, with 2,500 removals in 5 regions, an honest removal, and then a thief's 150 removals of 1,000 members each. The times are those at which the gate held the honest removal, as dialer and as listener:

| the thief is in | release 0.2.0 | now |
| --- | --- | --- |
| another region | 0.71 s, 0.90 s | 0.74 s, 0.90 s |
| the same region | 0.68 s, 0.90 s | 1.74 s, 1.80 s |

**Cause, by reading.** The thief's 32 KB are charged to the region's own count for removals. The region's next removal waits until each other region has sent as much, and the 120 KB more that crossed fit four other regions. With 25 regions that would be about 6 s, which was not tried. Release 0.2.0 let no long roster overtake, and sent the short ones outside the shares.

**Fix.** News that goes in pieces is charged with its last piece (`charge_for_pieces` in `meeting/transfer/outbox.rs`). The region's short removals pass meanwhile, in the two thirds of the link that pieces leave. Only one fact is in pieces at a time, and the next is chosen after that charge, so a subtree's overdraft is still one fact. No count outlasts a meeting, as before, and each meeting's salt decides who goes first.

| option | why not |
| --- | --- |
| Charge a long removal to a worse rank | The thief would take the other regions' share |
| Charge each piece as it leaves | By reading, the first piece already puts the region behind all the others' short removals |

**What a share still costs.** A removal that is queued after that charge, or is long itself, waits until the other regions have caught up or have nothing left. The thief has then had its region's share.

**Tests,** in `meetings/revocations_cross/overtaking.rs`: `it_overtakes_a_thiefs_long_removals_in_its_own_region` has lost its mark, and fails without this change alone. `a_long_removal_takes_turns_with_those_of_a_thief_in_another_region` guards the one place for pieces, and passes with and without it. The table's case was not run again on real daemons.
