# Bug 3101: after a wipe, old subkeys crowded a fallen region's stolen tablets out of the offer

Status: fixed

**Found by** an independent check of the operator's tools. Release 0.2.0 has it too.

A region had revoked 40 tablets and 6,800 subkeys, and its coordinator fell. The root's store was wiped, and filled from its own export. Three complete meetings then gave a new device 4 of the 40.

**Cause.** The offer puts admins and devices first, and knew those only by their enrollments. Cut-off enrollments do not come back after a wipe, and `compact` drops them, with the same effect.

**Fix.** The offer also goes by the flag that a compaction puts on a member's revocation. After a wipe all have that flag. So keys that have themselves revoked another, which no subkey has cause to, take turns with the oldest (`ingest/orphans/offer.rs`). They do not go ahead of those, since a thief can make such keys.

**Tests.** `carried/lost_enrollments.rs`.

**Cost.** No refusal and no byte. Of the orphans with unknown signers, the 256 oldest are sure of a place, where 512 were.

**Left at first.** After a wipe, a tablet that has never revoked a subkey still looks like one, as in [bug 721](bug-721-the-list-after-a-compaction.md). To keep the role in the second copy needs a format that release 0.2.0 would skip, which was not tried. `so_does_a_tablet_that_has_revoked_no_subkey` is marked.

Such keys now take turns with the latest instead: see [bug 3362](bug-3362-puppets-push-out-the-oldest.md).

## The rest

Since [format 16](../decisions/format-16.md), each entry of the second copy says whether its key was known as a root, an admin or a device. Only those are flagged after a wipe, so the offer is then what it is after a compaction. `so_does_a_tablet_that_has_revoked_no_subkey` has lost its mark.

A store that was wiped before the upgrade has lost the roles for good. Its revocations still all count as members', and the crowding is then [bug 13](bug-13-revocations-left-behind.md).
