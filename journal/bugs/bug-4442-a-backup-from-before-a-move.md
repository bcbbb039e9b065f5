# Bug 4442: a backup from before both folders were moved did not start

Status: fixed

**Found by** [an independent check](../checks/check-of-the-homes-label.md). **Fixed.** The fix of the daemon's case of [bug 1720](bug-1720-a-second-copy-left-behind.md) bred it.

A device's folder and its `never_restored` are moved together, and it runs there. Then a backup from before the move is restored. It asks for the former path, although that very folder is in place. Nothing is lost, and the refusal names the two files to delete. `2d3048cc` starts.

The second folder remembered only its last path, so it looked like a copy from an earlier stay. To believe any such copy after a rename would bring back a wrong yes.

## Fix

`last-path` now also lists the paths from which the folder was moved. They count only for a bar that was written under another path of the device. A folder loses them when the second copy leaves it, and a copy does not get them while its original is still there.

`test_a_backup_from_before_both_folders_were_moved_starts` is unmarked, and `test_a_moved_folder_does_not_pass_for_a_later_one_under_its_old_path` guards the other side.

It costs one path on disk for each move. Whoever copied both folders, and deleted the originals only after a start, still gets the refusal, whose cure works: that device cannot know that the originals did not run on.

An independent check made 40 random moves, backups, restores and revocations on a real device. Every start worked, and the latest revocations held.
