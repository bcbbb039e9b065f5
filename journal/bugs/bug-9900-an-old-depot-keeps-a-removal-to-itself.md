# Bug 9900: a depot of release 0.2.0 keeps another region's removal to itself

Status: open (wrong yes). **A removal that only a device of release 0.2.0 holds.** Such a device gives a device with `keep` no rosters of other scopes. After meeting one, the device with `keep` refuses about those teams until it has met an upgraded device that keeps them. If that upgraded device lacks the removal too, the device with `keep` allows the removed member, where a device that keeps everything would deny it. That lasts until the removal reaches it through an upgraded device. Upgrade depots and drivers before any device with `keep`.

**Found by** [an independent check](../checks/check-of-lean-and-the-stream.md). In a fleet of 13 devices, two of them old, it was 9 of 4,200 answers about other regions' teams.

**Cause.** A partial device gets other scopes' rosters only by comparing heads, and release 0.2.0 does not compare those with a partial peer. Revocations are not affected.

**What is fixed.** Such a meeting used to leave the agreement with an earlier witness standing, so the device went on saying yes. It now refuses until it has a later witness that keeps the team. [The decision](../decisions/uncompared-heads.md) has the rule, the options and the cost.

**What is left.** The device does not carry the old peer's rosters, in either direction. Its yes rests on a later witness that lacked the removal, and gives that witness and the true age. A whole device that had the same meetings would have kept the removal and said no. The same goes for a partial device that would have got the removal from this one. No refusal can end that, short of refusing about other scopes for as long as any device runs 0.2.0.

A wipe or an old copy of the store used to end the wait. That was fixed with [bug 10801](bug-10801-a-wait-that-was-never-written.md).

**What the checks still find.** With the fix, the part `regions` of `scripts/check-promises` found 9 of 7,853 answers about other scopes in its mixed fleet, in three episodes. In each, the device had met the old depot that held the roster, and then an upgraded device that lacked it. `phones_mixed` found 1 of 2,923 in one run and 2 of 2,294 in another, each also after a later whole witness. So both parts still fail.

**Tests.** `test_its_removal_of_a_member_ends_the_yes_on_a_phone_of_another_region` and `test_uncompared_heads.py` hold the fixed part against the real release 0.2.0. `test_the_removal_counts_even_if_the_next_witness_lacks_it` is marked.
