# Bug 11215: a second folder that takes no write and makes no file misses facts unnoticed

Status: fixed for a folder that can still rename a file. The rest is [bug 12852](bug-12852-a-read-only-second-folder.md).

**Found by** reading, during the fix of [bug 11200](bug-11200-a-second-folder-in-a-subvolume-misses-revocations.md).

The device acknowledges a revocation that only its store's folder has, since a failing second disk must not stop it. The second folder's markers need a new file, and hold 3,584 names at most. Beyond that, or on a disk that makes no file, nothing there showed what was missing. The same held for the name of a roster.

**Fix for revocations.** The second folder keeps an empty file, `home-made`. If its markers are short, that file becomes a marker which says that the folder has missed revocations. It changes nothing while the store lasts, and goes once the folder is mended. After a wipe before that, the device raises the alarm, as it does for other revocations that only its log had.

**Fix for rosters.** A start makes a second empty file there, `names-kept`. If the folder takes no name of a roster and makes no file, that file is renamed to `names-missing`, and a wipe then opens the gap. Nothing is concluded from its absence. With one file for both purposes, the first would have taken it from the second.

**Cost.** One empty file. After such a wipe the device answers nothing until the operator has handed the revocations in again, or nothing about teams for a period. A thief can supply the fact, but neither the failing folder nor the wipe.

**Tests.** `so_is_one_if_that_folder_made_no_new_file_either` and `a_removal_that_such_a_folder_missed_is_not_forgotten_in_a_wipe` have lost their marks. `that_costs_no_answer_unless_the_store_is_wiped_before_the_folder_is_mended` is new.
