# Bug 6204: a root's 25th device in a team made a phone keep the whole network

Status: fixed

**Found by** an independent check, on real daemons. The phone took other regions' facts until its disk was full, and then refused about its own team.

**Cause.** An admin with more than 24 keys towards the kept scopes was kept whole, to bound the spans. For a root that is everything. Working that out also read all of a root's enrollments at each change of the members.

**Fix.** An admin of the whole network has no budget, and any other has 512 keys. The caps on the spans of a meeting and of an agreement grow by the spans that are kept. Each admin's enrollments are cached by scope, and only new ones are read (`trust/kept/`).

| option | why not |
| --- | --- |
| raise the 24 | It only moves the step |
| keep only the first so many | A further key would then push out another, and strand what that has signed |
| join neighbouring spans | For 1,600 keys in 500 spans, that takes about a third of the network (reckoned) |

**Earlier peers.** Both sides must work out the same spans, so a partial device offers feature bit 11, and a peer without it is served by the earlier rule. On real daemons, with 30 devices in the team: a phone of 077a285c gets full meetings from a new root. A new phone keeps only its team beside a root of 077a285c, and answers. But that root sends it the rest of the network in each meeting that the phone dials, and calls one that it dials itself cut ([bug 7102](bug-7102-an-earlier-depot-resends-the-network.md)).

A second opinion asked about teams of 300, chains of admins of the whole network, and phones that know different members. `meetings/same_facts/large_teams.rs` has each.

**Cost.** With 10,000 other devices directly below the root, a new member costs a phone 10 ms, against 40. [Bug 6200](bug-6200-a-large-team-makes-long-meetings.md) has what a large team costs.

**Left.** A phone that has already taken the network stops fetching it, but keeps what it has until its store is made anew. If it is handed the revocation of a subkey in that surplus, it honours it but does not pass it on (reasoned).

## A later find: news overtook the members that make a subtree kept

`test_a_subtree_that_is_kept_only_for_its_size_gives_no_answer_about_other_scopes` failed in 6 of 21 runs, also with commit 200166c0. The sender named a fact of such a subtree as news, ahead of the last members. By the trace, the peer dropped it as not kept, and it was not sent again, so the subtree stayed unsettled until the next meeting. A device now names no fact beyond a partial peer's scopes before the members are settled. The test then passed 24 of 24 runs.
