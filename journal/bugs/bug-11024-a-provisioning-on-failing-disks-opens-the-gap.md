# Bug 11024: a provisioning during which both disks fail leaves the gap open

Status: fixed.

**Found by** `nor_in_a_provisioning`, once two fixes were merged. It was bred by the rule that the gap stands in for a list of awaited facts which no disk has taken. The removed member is never allowed.

**Cause.** By reading, writes that fail from `seal.new` or `awaited.new` on leave the list unsaved, and the next start opens the gap. That start could find the lost roster again from the second folder's names.

**Fix.** The rosters that a check of the names has found are not counted as unsaved. That check stays due until a disk has taken the list, so the next start finds them again.

**Test.** `nor_in_a_provisioning` in `library/store/continuity.rs` no longer passes over those four runs.

**Cost.** None.
