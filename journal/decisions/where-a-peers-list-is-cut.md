# Where a peer's list of heads is cut

**The problem.** A phone fell behind only where its own list was cut, on the assumption that a peer's samples would cut it in the same place. A peer that walks in another order, or has room for more, breaks that. Phones then allowed removed members ([11015](../bugs/bug-11015-phones-allow-removed-members-behind-an-old-depot.md), [11016](../bugs/bug-11016-phones-allow-where-only-the-depot-cannot-list.md)).

**The decision.** The phone believes the peer, and begins [the wait that follows a peer of 0.2.0](uncompared-heads.md), but only for those subtrees. A peer that lies gains part of what it can already get by posing as that release: the phones that it meets itself refuse about other scopes, until a whole witness, its revocation or a period.

| option | why not |
| --- | --- |
| Add the peer's subtrees to those in which the phone is behind | Any phone that has not met the depot would cure that at once, so three phones bring the wrong yes back. It would also outlast a liar's revocation |
| Believe the peer only if the phone's own list overflows | Samples are given up after 8 KB with nothing new, and the phone may know the flooder's revocation first. A liar would pose as 0.2.0 instead |
| Work out the peer's walk from the phone's facts | It needs the walk of 0.3.0, and the facts that the phone has declined |
| One wait for all peers, as before | A liar's subtrees would join an honest depot's, whose meetings renew them. So there are up to eight, and [the closest merge](../bugs/bug-12401-a-thiefs-wait-outlasts-her-revocation.md) |
| No new message | An index also names where its sender is only behind or waits, so waits would spread from phone to phone. `Cut` tells the two apart, and is sent only if they differ |

**A wrong guess.** The first version kept the wait where the phone's own list turned out to be cut too. That made the cure depend on whether the phone had met the depot before its own list overflowed, and an existing test showed the further refusals. Being behind now takes over there.

**Cost.** Four phones met each other 60 times, in a network that grew from 10% to 35% over the cap. They refused 52,316 of 120,000 answers, with the rule and without it. A new wait writes the manifest once. Two phones that are behind in the same subtree now compare their heads by a sketch, since equal summaries would not show which of them is cut.

**Left:** [bug 12400](../bugs/bug-12400-a-witness-that-lacks-what-a-cut-list-held-back.md).
