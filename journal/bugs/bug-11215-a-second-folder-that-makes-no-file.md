# Bug 11215: a second folder that takes no write and makes no file misses facts unnoticed

Status: open (wrong yes). **A failing second folder, and then a wipe.** If the second folder takes no write and makes no new file, and the store is then wiped or restored, the device forgets the removals of that time. If the folder is read-only, it forgets those revocations too. It learns them again from a peer that has them. Mend the second folder before you wipe a store.

**Found by** reading, during the fix of [bug 11200](bug-11200-a-second-folder-in-a-subvolume-misses-revocations.md).

The device acknowledges a revocation that only its store's folder has, since a failing second disk must not stop it. The second folder's markers need a new file, and hold 3,584 names at most. Beyond that, or on a disk that makes no file, nothing there showed what was missing. The same holds for the name of a roster.

**Narrowed.** The second folder keeps an empty file, `home-made`. If its markers are short, that file becomes a marker which says that the folder has missed revocations. It changes nothing while the store lasts, and goes once the folder is mended. After a wipe before that, the device raises the alarm, as it does for other revocations that only its log had.

**Cost.** After such a wipe the device answers nothing until the operator has handed the revocations in again. A thief can supply the revocation, but neither the failing folder nor the wipe.

**Left.**

- A missed roster would need a spare file of its own. That was not built.
- A read-only folder can record nothing. After the wipe, both folders are the same as if the fact had never come.
- If the store's folder is short of markers too, its stand-in covers only the revocations that the log lacks.

**Tests.** `so_is_one_if_that_folder_made_no_new_file_either` has lost its mark. `that_costs_no_answer_unless_the_store_is_wiped_before_the_folder_is_mended` is new. `a_removal_that_such_a_folder_missed_is_not_forgotten_in_a_wipe` is marked.
