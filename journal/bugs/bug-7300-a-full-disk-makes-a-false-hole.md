# Bug 7300: a full disk after a repair or a provisioning opened the gap

Status: fixed

**Found by** `test_disk_was_full.py`, in `test_a_repair` and `test_provision`. The fix of [bug 6903](bug-6903-a-restored-store-forgets-removals.md) bred it, and it was never released.

A store with a new id had [the names of rosters](../decisions/roster-names.md) written anew, to a new file. On a full disk that failed, which counted as a hole although no name was missing. A hole and a new id together open the gap, so the device refused about teams for a period.

**Fix.** A start or a repair now appends only the names that the file lacks, and writes nothing if there are none.

**What is left.** If a replacing store brings more new names than the full disk has room for, the gap still opens. The file does not say which store a hole belongs to.
