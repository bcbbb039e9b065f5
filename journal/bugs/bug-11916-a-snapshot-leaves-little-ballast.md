# Bug 11916: beside a snapshot, the ballast gives only 4 MiB

Status: open (stall). If a snapshot or a copy on Btrfs or XFS shares the ballast's blocks, and another program fills the disk, the device has only 4 MiB to grow into, and not a week's worth. Another program can take even those while the device is stopped. The device then refuses. Free some space, or delete the snapshot.

**Found by** reading, during the fix of [bug 11201](bug-11201-a-snapshot-holds-the-room-for-revocations.md).

**Cause.** Deleting a file frees no block that a snapshot holds. Only the ballast's files without a name are safe from that, and they last only as long as the process. See [the decision](../decisions/room-that-is-real.md).

**Not fixed.** No fix has been attempted yet.

**Test.** `it_also_does_beside_a_snapshot`, in `store/real_room.rs`, is marked. A ballast of 16 MiB gives room for 128 facts of 30 KB.
