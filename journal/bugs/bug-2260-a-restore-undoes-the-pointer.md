# Bug 2260: a restore that overwrites puts the pointer back, and a thief is trusted

**Found by** an independent check of [the corrections](../corrections-of-the-disk-checked.md). **Open.** Release 0.2.0 has it, the fix of bug 1720 ended it, and the fix of [bug 2250](bug-2250-the-guides-backup-drops-the-pointer.md) bred it again.

A depot is backed up. Then `never_restored` is set or changed, and it takes a revocation. The backup is restored over all but `store.revocations`. After a meeting with an uninformed peer, `check` of the thief exits 0, though the latest copy is whole and was never restored.

The setting and the pointer go back together, so nothing names that copy. If the backup has neither, and the restore clears the folder first, the start removes the bar and begins an empty copy.

The guide's own command overwrites nothing, and is safe. With any other, leave `store.revocations-at` alone too.

A bar with no pointer and no setting shows that the copy is elsewhere, so that start could be refused. The other case needs a note of the place under the name that restores leave alone.

The two marked tests are in `test_restored_pointer.py`.
