# Bug 8701: a wipe forgets removals if the file with the rosters' names is lost too

Status: open (wrong yes). It takes two faults with no start in between: the file `acknowledged` in the second folder is deleted or emptied, and the store is wiped. The device then allows a member whom it had seen removed, until it meets a holder of that roster. Leave the second folder alone, and revoke a member who must stay out.

**Found by** [an independent check](../checks/check-of-the-roster-names-and-accounts.md), on real daemons. It is a rest of [bug 6903](bug-6903-a-restored-store-forgets-removals.md).

A file that is cut short or spoilt is a hole, and the gap opens. A missing or empty one passes for that of a new device. That is not limit C, since the seal and the home beside it show that the device has a past.

**Not built.** A blank file beside a seal could count as a hole, and as that of another store if the store is new. That must not open the gap on a new device whose first start was killed or had no room, nor on the lab's devices, which share a second copy that has no such file.

**Test.** `test_the_file_with_the_names_is_lost` is marked.
