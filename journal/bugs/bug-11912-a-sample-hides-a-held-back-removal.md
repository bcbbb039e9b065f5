# Bug 11912: a peer can hold back a removal from a full subtree unnoticed

Status: open (wrong yes). **A removal that a full subtree had no room for.** A peer sends only a sample of its rosters into a full subtree, and the device does not always notice that more were held back. After the allowance is raised, it can then allow a removed member until it meets a peer that holds the removal. After a raise, let the device finish a meeting with each peer that it met while the subtree was full.

**Found by** reading, during the fix of [bug 11106](bug-11106-a-full-region-passes-over-removals.md). The first way below was then staged on real daemons. The subtree was full on both devices, they differed there by thousands of facts, and the removal was older than several hundred rosters that both held. With a small difference the search found the removal, and the device refused. The second way has not been staged.

**Cause.** The device infers that rosters were held back only if it has declined a whole sample of eight. If it already holds some of the peer's eight latest, it declines fewer, and awaits only those. And if the whole sample is the peer's own, the wait covers only her subtree, although she may have held back other teams' rosters.

**Not fixed.** No fix has been attempted yet. To wait for every peer that differs in a full subtree would cost a period after each raise, as [the decision](../decisions/errors-open-the-gap.md) says.

**Test.** `test_the_depot_holds_the_carriers_latest_rosters_already` in `processes/right_roster/test_after_a_full_subtree.py` is marked.
