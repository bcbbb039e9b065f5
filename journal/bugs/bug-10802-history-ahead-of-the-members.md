# Bug 10802: a partial device that dials drops history that it is about to keep

Status: open (stall). **New admins that make a device with `keep` keep a larger subtree.** If the device has dialed, earlier rosters of that subtree can arrive ahead of those admins. The device drops them, and gets them only in its next meeting. It has each admin's latest roster all the same.

The leader works out the kept spans from its own members, and so sends that subtree at once. The follower keeps only heads there until it has the members.

**Not bred by** [the named removals](../decisions/latest-removals.md): the test fails in the same way with their naming switched off. The case was dropped from a test of that change, and [an independent check](../checks/check-of-the-last-five-rules.md) brought it back.

**Test.** `so_it_is_if_the_phone_dials` in `latest_removals.rs` is marked.
