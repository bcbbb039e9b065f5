# Bug 4442: a backup from before both folders were moved does not start

**Found by** [an independent check](../check-of-the-homes-label.md). **Open.** The fix of the daemon's case of [bug 1720](bug-1720-a-second-copy-left-behind.md) bred it.

A device's folder and its `never_restored` are moved together, and it runs there. Then a backup from before the move is restored. It asks for the former path, although that very folder is in place. Nothing is lost, and the refusal names the two files to delete. `2d3048cc` starts.

The second folder remembers only its last path, so it looks like a copy from an earlier stay. To believe any such copy after a rename would bring back a wrong yes, which is worse. A list of all its paths would tell them apart, and was not built.

The marked test is `test_a_backup_from_before_both_folders_were_moved_starts`.
