# Bug 2262: an export eats the disk's reserve, and the answers stop

**Found by** an independent check of [the corrections](../corrections-of-the-disk-checked.md). **Open.** No fix bred it: release 0.2.0 does the same.

An export of 3.75 MiB went to the store's own disk, which had 17 MiB free. It succeeded with no warning. The device then signed no roster, and refused about a team.

Nothing is lost, and the refusal's reason and cure are true. The fix of [bug 2150](bug-2150-copies-ate-the-reserve.md) guards snapshots, but an export does not look at the reserve. Export to another volume.

The marked test is in `test_export_into_the_reserve.py`.
