# Bug 2011: the way back to 0.1.0 forgets revocations on a device with `never_restored`

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

The field guide said to delete `store/` and import the export from before the upgrade. The setting had emptied `store.revocations/`, the only second copy that 0.1.0 reads, so a key that had been denied was allowed. A second upgrade then gave up the intact copy, as in [bug 1720](bug-1720-a-second-copy-left-behind.md).

## The fix

An empty file now takes the name of that folder, so no program can begin an empty copy there: 0.1.0 does not start until the copy is back. The guide has the new program take the export, which brings the copy back and keeps what was signed since. A second upgrade unites the copies.

| option | why not |
| --- | --- |
| A third copy beside the store | 88 MiB at 3 million facts and a sync for each revocation, only for an old program |
| The pointer itself under that name | Tried first. It bred [bug 2250](bug-2250-the-guides-backup-drops-the-pointer.md), 2251 and 2255 |
| A link to the copy | A restore in place writes the old copy through it |

**Cost.** Release 0.1.0 gives only the system's error for that refusal. Copying back a backup from before the setting makes `cp` complain of that one name. If the folder holds a file of the host's, it stays, with a warning, and 0.1.0 is not kept out. An export has no pending or cut-off facts.

The test is `test_the_earlier_release_starts_only_once_the_copy_is_back`, and without the old program `a_pointer_counts_without_the_bar`.
