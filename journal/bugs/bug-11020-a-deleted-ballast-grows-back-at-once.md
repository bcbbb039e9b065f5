# Bug 11020: a deleted ballast grows back into the last free block

Status: fixed.

**Found by** an independent check of the fixes that followed release 0.3.0, on real daemons. It was bred by the fix of [bug 11201](bug-11201-a-snapshot-holds-the-room-for-revocations.md), and no release had it.

An operator deleted the ballast of a full disk, and 12 MiB were left free. The ballast took all but 0.24 MiB of that.

**Cause.** The unnamed pieces do not wait for room to spare. They counted as lacking whenever the ballast was smaller than at the start.

**Fix.** They count as lacking only while the ballast has all that was found at the start.

**Test.** `it_does_not_take_back_the_room_for_which_it_was_deleted`.
