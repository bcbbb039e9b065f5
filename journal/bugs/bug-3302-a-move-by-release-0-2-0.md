# Bug 3302: no start after release 0.2.0 has moved the second copy

**Found by** [an independent check of the second copy's fixes](../second-copy-fixes-checked.md). **Open.** The fix of [bug 2260](bug-2260-a-restore-undoes-the-pointer.md) bred it.

A device goes back to 0.2.0. There `never_restored` is changed, and the former folder is deleted. After the next upgrade it does not start, since the bar still names that folder. Nothing is lost, and deleting the two files that the refusal names ends it.

A pointer to a folder with no `last-path` could be believed. That was not built: an overwriting restore of a backup from 0.2.0 looks the same, and there the bar's folder has the later revocations.

The marked test is `test_release_0_2_0_has_moved_it_and_the_former_folder_is_deleted`.
