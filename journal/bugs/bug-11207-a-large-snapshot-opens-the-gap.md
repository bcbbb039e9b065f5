# Bug 11207: a new device that is filled from a large snapshot refuses every team for a day

Status: fixed.

**Found by** an independent check of the system's limits, on real daemons.

With 33,000 pairs of a signer and a team, a device that had just joined and was provisioned said `facts_missed` about every team.

**Cause.** The new store added its own names of rosters, those overflowed the cap, and the overflow passed for names that the earlier store had lost.

**Fix.** If the names overflow, the store is checked against those that the file had when this process opened it. A store that has been repaired since is still checked against all.

**Test.** `a_snapshot_with_more_rosters_than_can_be_named_opens_no_gap`.

**Cost.** The file is read twice in that case. A kill between adding the names and the check still opens the gap, and so does replacing a store that was itself over the cap.
