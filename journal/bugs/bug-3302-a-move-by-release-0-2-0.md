# Bug 3302: no start after release 0.2.0 has moved the second copy

Status: open (stop). A device may not start after an upgrade if `never_restored` was changed under release 0.2.0, and the former folder was deleted. This happens if the device was waiting for an independent witness, or had failed to write its folder stamp. Delete the two files that the error names.

**Found by** [an independent check of the second copy's fixes](../checks/second-copy-fixes-checked.md). **Partly fixed.** The fix of [bug 2260](bug-2260-a-restore-undoes-the-pointer.md) bred it.

A device goes back to 0.2.0. There `never_restored` is changed, and the former folder is deleted. After the next upgrade it does not start, since the bar still names that folder. Nothing is lost, and deleting the two files that the refusal names ends it.

A pointer to a folder with no `last-path` cannot simply be believed: an overwriting restore of a backup from 0.2.0 looks the same, and there the bar's folder has the later revocations.

The seals tell the two apart. Such a pointer is now believed if the seal in its folder names the store's, and both are intact. The store has then last run with that folder, and has not been put back since. It costs two small reads, in that case only.

The tests are `test_release_0_2_0_has_moved_it_and_the_former_folder_is_deleted` and `test_a_restore_from_that_release_still_waits_for_the_later_folder`.

**What is left.** The seal names none while the device waits for a second word, or after a failed renewal. The two files must then still be deleted. The marked test is `test_so_it_has_with_a_blank_seal`.
