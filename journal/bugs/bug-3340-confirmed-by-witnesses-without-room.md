# Bug 3340: wiped devices were confirmed by witnesses that had no room for their revocations

Status: fixed

**Found by** [an independent check](../checks/witnesses-check.md) of the fix of [bug 3151](bug-3151-a-full-tablet-keeps-a-wiped-device-unconfirmed.md), which bred it. It was never released. **Fixed.**

A tablet's subtree was full on two depots. Two gates acknowledged 3,000 revocations of its subkeys, of which a depot took 268. The gates lost both folders, were confirmed by the depots, and met. Given the enrollments, one said yes for the other 2,732, where it used to refuse.

**Cause.** A full witness accounts for the marks that it holds, and not for those that it has declined.

**Fix.** Its account ends the doubt only on a device whose second copy is whole, and which has thus forgotten no revocation.

**Test.** `nor_are_two_whose_witnesses_had_no_room_for_a_tablets_revocations`.

**Cost.** Bug 3151 is back for a device that has lost both folders, or is a restored copy.
