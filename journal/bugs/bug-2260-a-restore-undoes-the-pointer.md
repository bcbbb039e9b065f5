# Bug 2260: a restore that overwrites puts the pointer back, and a thief is trusted

Status: fixed

**Found by** an independent check of [the corrections](../checks/corrections-of-the-disk-checked.md). **Fixed.** Release 0.2.0 has it, the fix of bug 1720 ended it, and the fix of [bug 2250](bug-2250-the-guides-backup-drops-the-pointer.md) bred it again.

A depot is backed up. Then `never_restored` is set or changed, and it takes a revocation. The backup is restored over all but `store.revocations`. After a meeting with an uninformed peer, `check` of the thief exits 0, though the latest copy is whole and was never restored.

The setting and the pointer go back together, so nothing names that copy. If the backup has neither, and the restore clears the folder first, the start removes the bar and begins an empty copy.

The bar, which has the name that restores leave alone, now repeats the pointer, with a checksum. A start unites the folders that either names. Neither replaces the other unread, which was [bug 2251](bug-2251-an-old-pointer-replaces-a-newer-one.md), and 0.2.0 still finds its pointer.

**Cost.** Two syncs at a move. A bad sector under the bar stops the start until that file is deleted. To give up a former folder, a person now deletes two files, which the refusal names.

The two tests are in `test_restored_pointer.py`.
