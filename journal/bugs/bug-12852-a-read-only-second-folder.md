# Bug 12852: a second folder that takes no change at all misses facts unnoticed

Status: open (wrong yes). **A read-only second folder, and then a wipe.** If the second folder takes no change at all, and the store is then wiped or restored, the device forgets the revocations and removals of that time. It learns them again from a peer that has them. Mend the second folder before you wipe a store.

**Found by** reading. It is what [bug 11215](bug-11215-a-second-folder-that-makes-no-file.md) leaves.

**Two histories.** In one, a revocation comes while the second folder is read-only. In the other it never comes. The device is stopped, the folder is made writable, and the store is wiped. Both folders then have the same bytes in both histories, and the second is any ordinary wipe. To refuse in both would send every wiped device to its operator. To decline the revocation instead would give the yes without any wipe.

The witnesses are the same in both, and have not heard. An independent reading agrees that this is limit C, since the only copy is lost.

The bug stays open for two narrower cases, which have the same effect and are not forced. A folder that has made no file since before this release has no spare file to rename. And if the store's folder is short of markers too, its stand-in covers only the revocations that the log lacks.

**Test.** `nor_is_a_revocation_that_a_read_only_folder_missed` is marked.
