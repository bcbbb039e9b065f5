# Bug 13303: a restore brings back the pointer to a deleted second folder

Status: open (stop). A backup is made while `never_restored` is set. The setting is later removed, and that folder deleted. After a restore from the backup the device does not start, because `store.revocations-at` is back. Delete that file, if `store.revocations/` has been in use since the setting was removed. `abandon-folder` also works, but the device may then refuse about teams for one period.

**Found by** an independent check of the operator's tools. Release 0.3.0 has it too.

**Cause.** The return to the default folder removes the pointer, so the field guide's restore, which overwrites no file, puts the old one back. Nothing in the default folder says that the copy has come from there.

**Why it is open.** Two ways were weighed, and neither was built.

- To believe a default folder with a live stamp over the pointer. Release 0.2.0 moves the copy by the pointer alone, and a restore can put an old default folder back. The start would then go on without revocations that only the missing folder has. That turns a stop into a wrong yes.
- To leave the pointer out of the guide's restore. A restore into an empty folder would then no longer notice that the volume with the second copy is not mounted.

A sound fix needs the default folder to record its earlier paths, as other folders do in `last-path`.

**Test.** `test_a_backup_from_before_the_setting_was_removed_and_its_folder_deleted` is marked.
