# Bug 2250: the guide's backup drops the pointer

Status: fixed

**Found by** an independent check of the store. **Fixed.** The fix of bugs [1720](bug-1720-a-second-copy-left-behind.md) and [2011](bug-2011-the-way-back-forgets-revocations.md) bred it, and no release had it.

The guide leaves `store.revocations` out of a backup, and that had become the pointer's name. After a restore of a lost folder and a changed `never_restored`, a revoked key was trusted.

The pointer has one name again, `store.revocations-at`, as in 0.2.0. `store.revocations` is an empty file that only keeps 0.1.0 out. It costs an inode.

The test is `test_a_changed_place_and_a_folder_restored_as_the_guide_says`.
