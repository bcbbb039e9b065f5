# Bug 9900: a depot of release 0.2.0 keeps another region's removal to itself

Status: open (wrong yes). It takes a fleet in which some devices still run 0.2.0. A partial device does not get other scopes' rosters from such a device, so it refuses about those teams until it has met an upgraded device that keeps them. If that device lacks a removal that the old one held, the partial device allows the member on its word, where a whole device would not. Upgrade depots and drivers before any device with `keep`.

**Found by** [an independent check](../checks/check-of-lean-and-the-stream.md). In a fleet of 13 devices, two of them old, it was 9 of 4,200 answers about other regions' teams.

**Cause.** A partial device gets other scopes' rosters only by comparing heads, and release 0.2.0 does not compare those with a partial peer. Revocations are not affected.

**What is fixed.** Such a meeting used to leave the agreement with an earlier witness standing, so the device went on saying yes. It now refuses until it has a later witness that keeps the team. [The decision](../decisions/uncompared-heads.md) has the rule, the options and the cost.

**What is left.** The device does not carry the old peer's rosters, in either direction. Its yes rests on a later witness that lacked the removal, and gives that witness and the true age. A whole device that had the same meetings would have kept the removal and said no. The same goes for a partial device that would have got the removal from this one. No refusal can end that, short of refusing about other scopes for as long as any device runs 0.2.0.

**Tests.** `test_its_removal_of_a_member_ends_the_yes_on_a_phone_of_another_region` and `test_uncompared_heads.py` hold the fixed part against the real release 0.2.0. `test_the_removal_counts_even_if_the_next_witness_lacks_it` is marked.
