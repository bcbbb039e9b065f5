# Bug 11205: `provision` takes lost names of rosters for checked

Status: fixed.

**Found by** an independent check of the store, on real daemons.

A store was wiped, the second folder's `acknowledged` was lost, and the device was provisioned from an older snapshot. It allowed a removed member. This was a rest of [bug 8701](bug-8701-a-lost-file-of-names-and-a-wipe.md).

**Cause.** Any confirmed store stood in for the lost file, and a provisioned store is confirmed before it first sees the second folder.

**Fix.** A provisioned store has the empty file `provisioned` until it has been checked, and stands in for nothing meanwhile. See [the decision](../decisions/one-decision-at-a-start.md).

**Tests.** `a_provisioned_store_does_not_stand_in_for_lost_names`, and `it_does_once_it_has_been_checked`.

**Cost.** The gap opens if a device is provisioned while that file is lost, even if its old store was sound.
