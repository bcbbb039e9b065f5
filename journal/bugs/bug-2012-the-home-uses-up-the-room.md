# Bug 2012: an upgrade with 25 MB free stops the answers

Status: fixed. An upgrade with under 20 MB free still ends in the reserve, as any disk does that is so full.

**Found by** an independent check of the operator's tools. **Fixed.**

The two files of the home allocate 21 MB ahead. That brought a disk with 17 to 38 MB free into its reserve, where it takes no roster and refuses about teams.

A file that would do so now allocates an eighth of its room, which holds one team's share. It takes the rest once the disk has that to spare, or is in its reserve anyway. To refuse the upgrade instead would have left an app that carries no revocations at all.

**Cost.** If another program fills such a disk within ten seconds, the home has 1.25 MiB in place of 10. Revocations beyond that are not acknowledged. A restart used to forget them, but their names now outlast it in [markers](bug-11200-a-second-folder-in-a-subvolume-misses-revocations.md). Maintenance looks every ten seconds meanwhile. With under 20 MB free, an upgrade still ends in the reserve.

The test is `a_new_wal_does_not_bring_the_disk_into_its_reserve`. `a_restart_forgets_no_revocation_beyond_the_room_of_such_a_wal` has 5,000 revocations on such a disk.
