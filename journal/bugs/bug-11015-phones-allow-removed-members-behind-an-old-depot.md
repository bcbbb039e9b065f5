# Bug 11015: upgraded phones allow removed members behind a depot of 0.3.0

Status: fixed.

**Found by** an independent check of the fixes that followed release 0.3.0, on real daemons. It was bred by the fix of [bug 11304](bug-11304-a-thief-uses-up-the-list-of-heads.md). Phones of 0.3.0 refuse here.

The network had 2,500 teams, and a depot of 0.3.0 held that thief's rosters. In 200 honest teams a deputy dropped a member. Two upgraded phones finished meetings with the depot, and then met each other. They allowed 152 of the 200, in 2 of 2 runs. The other 48 crossed as named removals. With an upgraded depot they denied all 200.

**Cause.** The depot's walk leaves out the honest teams, and the phone's fair walk does not. `behind::note` enters only what the phone's own list leaves out, so the phone keeps its earlier agreement there.

**Fix.** Wherever a peer's list is cut, the phone waits for a whole witness, as it does after a peer of release 0.2.0. See [the decision](../decisions/where-a-peers-list-is-cut.md), and [bug 12400](bug-12400-a-witness-that-lacks-what-a-cut-list-held-back.md) for what is left.

**Tests.** `a_phone_refuses_where_only_its_peer_could_not_list_and_no_other_phone_ends_that`, and the others in `cut_at_peer.rs`.

**Cost.** In the case above, the phones refuse about the honest teams as `not_kept`, as those of 0.3.0 refuse, until they meet an upgraded whole device. They also refuse where a peer of 0.3.0 has no room, since its index does not tell the two apart. A network that fits every list and has room gains no refusal.
