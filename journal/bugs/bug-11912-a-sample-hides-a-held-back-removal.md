# Bug 11912: a peer can hold back a removal from a full subtree unnoticed

Status: fixed.

**Found by** reading, during the fix of [bug 11106](bug-11106-a-full-region-passes-over-removals.md). The first way below was then staged on real daemons. The subtree was full on both devices, they differed there by thousands of facts, and the removal was older than several hundred rosters that both held. With a small difference the search found the removal, and the device refused. The second way has not been staged.

**Cause.** The device infers that rosters were held back only if it has declined a whole sample of eight. If it already holds some of the peer's eight latest, it declines fewer, and awaits only those. And if the whole sample is the peer's own, the wait covers only her subtree, although she may have held back other teams' rosters.

**Fix** (`meeting/transfer/held_heads.rs`). Before a meeting ends, the side without room sends a fingerprint of its heads in that subtree. If the peer's differ, the peer names them, and sends the first and the last of those that are lacking. The device awaits those two by name. If more lie between them, it waits for that peer in the narrowest subtree that holds both signers. See [the decision](../decisions/heads-in-a-full-subtree.md).

**Tests.** `meetings/same_facts/no_room/held_heads.rs`, and `test_the_depot_holds_the_carriers_latest_rosters_already` in `processes/right_roster/test_after_a_full_subtree.py`.

**Cost.** A meeting that leaves out an admin's full subtree sends a fingerprint for it, and both sides read up to 1,024 heads there. If the heads differ, that adds up to 8 KB of names, two rosters and two round trips, after all else has crossed. After a raise, the teams in the subtree of the wait stay refused until that peer has been met again, and for one period at most. That happens only if the peer held at least three heads which the device neither held nor awaited.

**What is left** is [bug 12451](bug-12451-a-held-back-removal-that-no-comparison-finds.md).
