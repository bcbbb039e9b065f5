# Bug 11215: a second folder that takes no write and makes no file misses revocations unnoticed

Status: open (wrong yes). **A failing second folder, and then a wipe.** If the second folder takes no write and makes no new file, and the store is then wiped or restored, the device forgets the revocations and removals of that time. It learns them again from a peer that has them. Mend the second folder before you wipe a store.

**Found by** reading, during the fix of [bug 11200](bug-11200-a-second-folder-in-a-subvolume-misses-revocations.md).

The device acknowledges a revocation that only its store's folder has, since a failing second disk must not stop it. The second folder's markers need a new file, and hold 3,584 names at most. Beyond that, or on a disk that makes no file, nothing there shows what is missing. The same holds for the name of a roster.

**Not fixed.** Renaming an existing file there could record that something is missing, but not what. A wipe would then have to stop all answers until an operator acts, and any thief can bring about the revocation that causes it. A read-only second disk can record nothing at all.

**Test.** `so_is_one_if_that_folder_made_no_new_file_either` is marked.
