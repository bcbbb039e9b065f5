# Bug 11111: after a raise, a full team's new keys stay refused for a period

Status: open (stall). A team that has revoked over 256 keys has used up its allowance, and a meeting that brings those revocations is cut, or is with a peer of release 0.3.0. After a raise, the device can refuse the team's new keys as `fact_awaited` for one period, although it lacks nothing by then. Wait for that period.

A team that had revoked over 256 keys filled its allowance. After a raise and complete meetings, the keys that had arrived since were refused as `fact_awaited` for a period, although nothing was missing.

**Found by** an independent check of the limits, on real daemons.

**Cause.** A peer's account of a full subtree names 256 revoked keys, and calls the rest unnamed, whether or not the device lacks them. Nothing but time ends the wait for unnamed revocations.

**Fix.** The account comes with fingerprints, and a device that has the same markers awaits nothing. Otherwise the wait ends once each peer that has reported it has [shown all its keys](../decisions/searching-for-keys.md) in the version that it reported.

**Left.** The wait still takes a period after a peer of release 0.3.0, and after a cut search. Only a later search of the same markers with that peer ends it sooner, while the subtree is still full and the device has not restarted. An agreement with that peer used to end it too, which [gave a wrong yes](bug-12670-a-wiped-carrier-ends-a-wait.md). The marked test is in `meetings/same_facts/no_room/key_search.rs`.

**Test.** `revocations_that_it_has_held_all_along_stop_no_new_key_after_a_raise` in `meetings/same_facts/no_room/unsampled.rs`.
