# Bug 11214: if a program of root fills an ext4, the ballast makes no room

Status: open (stall). If a program of root fills an ext4 and the daemon runs as another user, the ballast makes no room. The device still takes revocations, but refuses about teams as `no_room` at once. Free some space.

**Found by** a check that replayed other systems' bug reports on real daemons.

Blocks that the ballast frees first refill the 5% that ext4 keeps for root, which is more than the whole ballast on any disk above 2 GB. After 12 small rosters the ballast was gone, and the device refused about its team.

**Not fixed.** Freeing less would only keep a ballast that is of no use. The log, the index and the small files would have to be written into blocks that the store already owns, which changes how each of them grows. That was not attempted.

**Test.** `a_disk_that_root_has_filled_leaves_room_for_new_facts` is marked.
