# Bug 5001: another's revocation hid a device's own from its schedule

Status: fixed

**Found by** an independent check of real daemons. **Fixed.**

A phone revoked its subkey while others' revocations were coming in. Three listed peers still trusted that key 20 s later.

The store had one slot for the latest revocation by anyone, and one for the latest enrollment or change of a roster. The schedule samples those after commits, so a later fact could take the slot first.
The commit that stores what a device has signed now fills a slot of its own, for either kind.

**Test.** `an_own_revocation_of_a_subkey_gets_its_round_although_anothers_follows_at_once` failed before.

**Cost.** None in a meeting, and no refusal.

An independent check reran the first cases on real daemons. All 20 revocations, and 5 removals from a roster on a low battery, crossed within 2.1 s.
