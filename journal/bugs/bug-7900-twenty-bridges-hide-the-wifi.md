# Bug 7900: a laptop with 20 container bridges found no peers, and said that it was finding

Status: fixed

**Found by** an independent check on real daemons. With 20 bridges ahead of its Wi-Fi, a laptop announced itself but heard nobody. So its revocation waited until the neighbour next called, for minutes.

**Cause.** Linux lets one socket join 20 multicast groups (`igmp_max_memberships`). The daemon joined every network on one socket, and threw the error away, since joining twice fails too.

**Fix.** Each membership has a socket of its own. On Linux the one receiving socket hears whatever any socket has joined. A join that still fails is [a problem in the status](../decisions/problems-in-the-status.md). The neighbour now has the revocation after 0.3 s.

Passing over bridges by their names was not chosen: a mesh or an access point is often a bridge.

**Tests.** `test_a_laptop_with_twenty_bridges_ahead_of_its_wifi_finds_its_neighbour` and `test_no_multicast_group_may_be_joined`.
