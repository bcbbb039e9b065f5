# Bug 11201: with one Btrfs snapshot a full disk takes no revocation, and a restart forgets them

Status: fixed.

**Found by** a check that replayed other systems' bug reports on real daemons.

A routine snapshot existed when another program filled the disk. The daemon deleted all its ballast in vain, stored none of four revocations, and trusted all four keys after an orderly restart. A backup by `cp -a`, which shares blocks on Btrfs and XFS, voided the ballast in the same way.

**Cause.** All room that was set aside counted on deleting or truncating a file, and a snapshot holds those blocks. The knowledge of a declined revocation was only in memory if the write-ahead log took no write.

**Fix.** On Btrfs and XFS the ballast begins with 4 MiB in files that have no name, which no snapshot or copy can hold. A file of the write-ahead log that takes no write leaves the keys' names in the names of empty files. See [the decision](../decisions/room-that-is-real.md).

**Tests.** `a_snapshot_of_the_file_system_leaves_room_for_new_facts`, and those in `never_forgotten/wal/markers.rs`.

**Cost.** On those file systems, 4 MiB of writes and 16 file descriptors for each process that runs maintenance. The new refusals are for revoked keys only, and end when the revocation comes again. Only if the disk makes no new file, and more than 14 keys were revoked, is a whole subtree refused after a restart, until the operator has handed the revocations in again.

**Left.** Beside a snapshot, the week of growth is only those 4 MiB, and another program can take them while the device is stopped. The device then refuses. That stays open as [bug 11916](bug-11916-a-snapshot-leaves-little-ballast.md).
