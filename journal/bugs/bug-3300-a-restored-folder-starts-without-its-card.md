# Bug 3300: a folder that is restored from nothing starts without its card

Status: fixed

**Found by** [an independent check of the second copy's fixes](../checks/second-copy-fixes-checked.md). **Fixed.** It is a rest of [bug 3050](bug-3050-a-start-without-the-card.md).

A tablet's folder was lost, and restored as the guide says. The card with `never_restored` was not mounted yet. The tablet began a new copy under the mount point, and said yes for a key whose revocation was on the card.

Only the bar named the volume, and the guide's backup leaves the bar out. Now the path itself marks the mount point, as in `/mnt/card/./meetsync`. So the pointer has it too, and release 0.2.0 reads the same folder there. The pointer's volume counts only if no bar can be read.

**Cost.** A backup that is restored on a machine without that volume starts only once the pointer is deleted, which the refusal says. A backup from before the upgrade names no volume.

The test is `test_so_does_a_folder_that_is_restored_from_nothing`.
