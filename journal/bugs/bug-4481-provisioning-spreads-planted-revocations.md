# Bug 4481: a provisioned device passes on what a refused thief has planted

Status: fixed

**Found by** [an independent check](../checks/check-of-the-seeds-fixes.md). **Fixed.** `2d3048cc` has it too. No verdict is wrong.

A revoked admin hands a depot 3,000 revocations of her puppets. A daemon that holds their enrollments takes 32 from the depot, which is within [the bound](bug-481-a-revoked-thief-plants-revocations.md). From a device that was provisioned from the depot, it takes 2,363.

**Cause.** `CheckedRecords::commit` added a stretch's quiet records before its other facts. The enrollments then came ahead of the thief's fall, so they were live, and their revocations were added again as listed ones.

**Fix.** Quiet records keep their places, in the same commit as the others. The separate path for them is gone.

**Test.** `what_a_refused_thief_has_planted_stays_quiet_in_a_snapshot`.

**Cost.** None in a meeting. A quiet record with a bad signature now fails the snapshot, like any other.
