# Bug 8700: a wipe and a move of the second folder forget removals

Status: fixed

**Found by** [an independent check](../checks/check-of-the-roster-names-and-accounts.md), on real daemons. It is a rest of [bug 6903](bug-6903-a-restored-store-forgets-removals.md).

A device held a removal. Its store was wiped, and `never_restored` was set or removed before the next start. It caught up from a witness that had not heard, and allowed the member. So it did if a full disk had declined the removal.

**Cause.** A move carried `acknowledged` only if the store had a head to compare it with. It left the awaited list, the gap and the gap's marker behind, since the store has them too.

**Fix.** A move carries all four (`revocations/moving.rs`, `carry_over_acknowledgement`). The last three are taken only from a folder that is not retired. A failure to copy them is logged and does not stop the start, since an unreadable one would otherwise stop it for good.

**Tests.** `right_roster/test_names_of_rosters.py`.
