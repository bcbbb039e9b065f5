# Bug 2251: an old pointer is renamed over a newer one

Status: fixed

**Found by** an independent check of the store. **Fixed.** The fix of bugs [1720](bug-1720-a-second-copy-left-behind.md) and [2011](bug-2011-the-way-back-forgets-revocations.md) bred it, and no release had it.

Release 0.2.0 moved the copy and took a revocation. The next start of this release, with the setting off, renamed its own older pointer over that one. With the store lost, the thief was trusted.

Since [bug 2250](bug-2250-the-guides-backup-drops-the-pointer.md) both releases share one pointer, and the renaming is gone.

The test is `test_the_pointer_as_release_0_2_0_leaves_it_is_not_overwritten`.
