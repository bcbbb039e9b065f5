# Bug 2262: an export eats the disk's reserve, and the answers stop

Status: fixed

**Found by** an independent check of [the corrections](../checks/corrections-of-the-disk-checked.md). **Fixed.** No fix bred it: release 0.2.0 does the same.

An export of 3.75 MiB went to the store's own disk, which had 17 MiB free. It succeeded with no warning. The device then signed no roster, and refused about a team.

The fix of [bug 2150](bug-2150-copies-ate-the-reserve.md) guarded only snapshots. The size of an export is not known ahead, so each write to the store's volume now fails if it would leave under 1 MiB above the reserve, and the unfinished file is removed. The guard is in the program, since the library writes no export to a file.

It costs a system call for each write. A disk that is in its reserve already is not guarded, nor is standard output.

The test is in `test_export_into_the_reserve.py`.
