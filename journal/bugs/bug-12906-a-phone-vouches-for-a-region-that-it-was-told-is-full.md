# Bug 12906: a phone is a witness for a region that it was told is full

Status: open (wrong yes). **A full region, and phones that meet only each other.** A device with `keep` that has heard from above that its region is full refuses about that region's teams. But it still counts as its teammates' witness. They can then allow a member whose removal found no room. Revoke the keys that filled the region.

**Found by** an independent reading of [the argument](../checks/failing-disks-counted.md) that this is limit B. It is that only where no phone has heard the report.

**Cause.** The phone keeps the report to itself, and its word on those teams is not withheld.

**Tried.** Nothing yet. The phone could withhold its word for those teams, as a full witness does. A liar would then spoil only its own word.

**Test.** `a_phone_that_has_been_told_is_no_witness_for_those_teams` is marked.
