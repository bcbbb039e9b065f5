# Bug 12906: a phone is a witness for a region that it was told is full

Status: fixed.

A device with `keep` that had heard from above that its region is full refused about that region's teams. But it still counted as its teammates' witness. They could then allow a member whose removal had found no room.

**Found by** an independent reading of [the argument](../checks/failing-disks-counted.md) that this is limit B. It is that only where no phone has heard the report. The fix that made a phone remember the report had left this half undone.

**Cause.** The phone kept the report to itself, and its word on those teams was not withheld.

**Fix.** While it remembers the report, the phone names that subtree in its `Lacks`, with the scope of the admin at its top (`ingest/awaited/lacks.rs`). That is the entry which a held-back subtree has, so release 0.3.0 understands it. A subtree with no live admin at its top gives no entry, so a thief spoils the phone's word only within her own scope.

| option | why not |
| --- | --- |
| Pass the report on as `NoRoom` | By reading. A receiver remembers that from a key above the subtree, so two phones of such keys would renew each other's report for good |

**Cost.** A phone whose only recent witnesses have heard the report refuses about those teams as `not_agreed`, until it meets another witness, or one whose report has ended. A phone that has heard it sends about 110 bytes more in each meeting.

**What is not covered.** A third phone that meets only the teammate still answers. The teammate has only the word of a phone, which is limit B.

**Tests.** In `meetings/same_facts/no_room/called_full.rs`, `a_phone_that_has_been_told_is_no_witness_for_those_teams` has lost its mark. The two after it try a report that is passed back and forth, and a thief's.
