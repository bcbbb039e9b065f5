# Bug 6901: an old copy of the gap hid a later carrier

Status: fixed

**Found by** [an independent check](../checks/full-and-restored-disks.md), by reading. The first version of [the gap](../decisions/the-gap.md) bred it, and it was never released.

The store's disk was full to the last byte, and the second folder noted one carrier. That folder then became read-only, and a second carrier held facts back. After a restart the device believed the copy that it could read, and answered once the first carrier was back.

**Fix.** The empty files that keep each cause by name, which were built meanwhile for another reason, end it too.

**Test.** `a_readable_copy_of_the_gap_does_not_hide_a_carrier_that_neither_disk_could_note` in `lost_rosters.rs` failed before those.
