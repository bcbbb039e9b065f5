# Bug 1506: a partial device's own snapshot did not give back its orphans

Status: fixed

**Found by:** the history checker, in [an independent check](../checks/partial-check.md).

A partial store took only the revocations of enrolled keys from a snapshot, since a whole one has those of every scope. But its own backup may have the only copy of another.
It now takes all, if the snapshot keeps no more than it does. The same run lost a roster of the device's own outside its scopes, which is [bug 1503](bug-1503-stranded-by-a-move.md). The judge excused that for a while. It is no limit of the contract, so a run with `--partial` can report it again.

The test is `test_one_that_is_restored_from_its_own_snapshot_has_every_revocation_again`.
