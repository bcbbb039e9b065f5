# Bug 12551: a false alarm after a second folder has missed revocations

Status: fixed.

**Found by** an independent check of the fix of [bug 11215](bug-11215-a-second-folder-that-makes-no-file.md), on real daemons. That fix bred it, and no release has it.

A device that had not caught up, or whose store had been moved, raised the alarm at its next start, although its store held every revocation.

**Cause.** The marker said only that the folder had missed something. A start that was not caught up took that for a wipe.

**Fix.** The marker carries the name of the last revoked key that the folder has missed. It counts only if the write-ahead log in the store's folder lacks that revocation and its name. The first correction overlooked the names, which are all that the log keeps beyond about 6,000 revocations. A second check found that, and only its script shows it.

**Test.** `nor_on_a_device_that_had_not_caught_up`.

**Cost.** One renaming for each commit of revocations, while the second folder fails in that way.
