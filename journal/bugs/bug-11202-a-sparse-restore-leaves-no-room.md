# Bug 11202: after a sparse restore, a full disk loses revocations

Status: fixed.

**Found by** a check that replayed other systems' bug reports on real daemons.

A folder was restored with holes for its zeros, and a program of root later filled the disk. The daemon stored 3 of 60 revocations, and trusted the other 57 keys after a restart.

**Cause.** The write-ahead log judged its room by the file's length.

**Fix.** Each start compares the file's blocks with its length, and writes the zeros again if some are missing. A lab's store, which is sparse on purpose, is marked and left alone. The markers of [bug 11201](bug-11201-a-snapshot-holds-the-room-for-revocations.md) cover a disk that is already full at that start.

**Test.** `a_write_ahead_log_that_was_restored_with_holes_gets_its_room_back`.

**Cost.** One `stat` for each file at a start, and 20 MiB of writes after such a restore. No refusal.
