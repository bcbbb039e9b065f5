# Bug 4500: the simulator takes a backup of half a store for acknowledged

Status: fixed

**Found by** the simulator, `--seed 4200008046`, which fails on `2d3048cc` too. **Fixed.** The device lost nothing of its own accord.

A provisioning fails at a power cut, with its records in the log. The disk is backed up before the next start, and later put back. The simulator had noted all the snapshot's facts as acknowledged at the time of the backup, although the call had failed.

A backup's list now leaves out what a failed provisioning never promised. The rule for an old disk is unchanged.

**Test.** `a_backup_of_half_a_store_holds_nothing_acknowledged`.
