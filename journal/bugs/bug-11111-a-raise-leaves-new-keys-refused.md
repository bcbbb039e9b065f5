# Bug 11111: after a raise, a full team's new keys stay refused for a period

Status: open (stall). A team that has revoked over 256 keys fills its allowance. After a raise and complete meetings, the keys that arrived since are still refused as `fact_awaited`, although nothing is missing. That ends after one period.

**Found by** an independent check of the limits, on real daemons.

**Cause.** A peer's account of a full subtree names 256 revoked keys, and calls the rest unnamed, whether or not the device lacks them. Nothing but time ends the wait for unnamed revocations.

**Not tried.** The wait could end when a meeting with the peer that gave the account agrees on that subtree's markers. That needs the entry to remember each such peer, as the wait of [bug 11106](bug-11106-a-full-region-passes-over-removals.md) does.

**Test.** `revocations_that_it_has_held_all_along_stop_no_new_key_after_a_raise` in `meetings/same_facts/no_room/unsampled.rs`.
