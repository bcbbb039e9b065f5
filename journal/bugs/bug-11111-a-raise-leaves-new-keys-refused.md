# Bug 11111: after a raise, a full team's new keys stay refused for a period

Status: fixed.

A team that had revoked over 256 keys filled its allowance. After a raise and complete meetings, the keys that had arrived since were refused as `fact_awaited` for a period, although nothing was missing.

**Found by** an independent check of the limits, on real daemons.

**Cause.** A peer's account of a full subtree names 256 revoked keys, and calls the rest unnamed, whether or not the device lacks them. Nothing but time ends the wait for unnamed revocations.

**Fix.** The account comes with fingerprints, and a device that has the same markers awaits nothing. Otherwise the wait ends once each peer that has reported it has [shown all its keys](../decisions/searching-for-keys.md), or has agreed on those markers.

**Left.** The wait still takes a period after a peer of release 0.3.0 that is not met again after the raise, and if the device restarts between a cut search and the next meeting with that peer.

**Test.** `revocations_that_it_has_held_all_along_stop_no_new_key_after_a_raise` in `meetings/same_facts/no_room/unsampled.rs`.
