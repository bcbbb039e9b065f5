# Bug 10802: a partial device that dials drops history that it is about to keep

Status: fixed.

**Found by** a test of [the named removals](../decisions/latest-removals.md), which did not breed it. The case was dropped from that test, and [an independent check](../checks/check-of-the-last-five-rules.md) brought it back. New admins made a phone keep a larger subtree. Its earlier rosters arrived ahead of those admins, and the phone got them only in its next meeting.

**Cause.** The leader works out the kept spans from its own members, and so sends that subtree at once. The follower dropped what it did not keep yet, and acknowledged it like a stored fact. So the leader never sent it again.

**Fix.** A device acknowledges a fact that it does not keep as declined. The sender then no longer takes it for held, and the search sends it again once both keep it. Every release understands that answer. A phone of release 0.3.0 does not give it, so the sender still forgets the named removals that it has sent ahead of the members.

**Test.** `so_it_is_if_the_phone_dials` in `latest_removals.rs` was marked.

**Cost.** A few bytes in the acknowledgement for each dropped group. No answer is refused that was not before.
