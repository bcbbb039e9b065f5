# Bug 4481: a provisioned device passes on what a refused thief has planted

**Found by** [an independent check](../check-of-the-seeds-fixes.md). **Open.** `2d3048cc` has it too. No verdict is wrong.

A revoked admin hands a depot 3,000 revocations of her puppets. A daemon that holds their enrollments takes 32 from the depot, which is within [the bound](bug-481-a-revoked-thief-plants-revocations.md). From a device that was provisioned from the depot, it takes 2,363.

**Cause, by reading.** `CheckedRecords::commit` adds a stretch's quiet records before its other facts. The enrollments then come ahead of the thief's fall, so they are live, and their revocations are added again as listed ones.

**Why it stays open.** No fix was tried. Keeping the order of the snapshot's log should do, but a thief must not be able to make that one commit for each record.

**Test.** `what_a_refused_thief_has_planted_stays_quiet_in_a_snapshot` is marked.
