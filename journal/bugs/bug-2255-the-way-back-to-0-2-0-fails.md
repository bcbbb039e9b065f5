# Bug 2255: the way back to 0.2.0 fails with `never_restored`

Status: fixed

**Found by** an independent check of the store. **Fixed.** The fix of bugs [1720](bug-1720-a-second-copy-left-behind.md) and [2011](bug-2011-the-way-back-forgets-revocations.md) bred it, and no release had it.

Release 0.2.0 found no pointer under the name that it knows. It refused to import, with advice that led to deleting the true copy.

Since [bug 2250](bug-2250-the-guides-backup-drops-the-pointer.md) the pointer has the name and the bytes that 0.2.0 reads.

The test is `test_the_pointer_is_where_release_0_2_0_reads_it`.
