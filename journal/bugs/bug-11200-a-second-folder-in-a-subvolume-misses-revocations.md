# Bug 11200: a second folder in a Btrfs subvolume misses revocations and removals

Status: fixed.

**Found by** an independent check of the store, on real daemons.

Another program filled the disk. The depot lived on its ballast, and acknowledged 30 revocations and a removal. After a wipe of its store it allowed the removed member, and in some runs trusted revoked keys.

**Cause.** Subvolumes have different device numbers, so the second folder got no room from the ballast. Its last resorts write in place, which needs room on Btrfs, so nothing recorded that it had missed a write.

**Fix.** Subvolumes of one Btrfs count as one volume. A second folder that misses a write for any other reason says so with empty files: markers with the revoked keys' names, and `names-missing` for rosters. See [the decision](../decisions/room-that-is-real.md).

**Tests.** `a_revocation_that_the_second_folder_missed_is_refused_after_a_wipe` and `a_removal_that_the_second_folder_could_not_even_flag_opens_the_gap_after_a_wipe`. The comparison of subvolumes needs a real Btrfs, so only the check's own script covers it.

**Cost.** One sync of the folder for each failed write that has new names. After a missed roster and a wipe, the gap opens. Sound disks get no refusal and no sync. [Bug 11215](bug-11215-a-second-folder-that-makes-no-file.md) is what remains.
