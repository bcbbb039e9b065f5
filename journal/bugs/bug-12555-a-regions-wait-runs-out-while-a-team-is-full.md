# Bug 12555: a region's wait runs out while one of its teams is still full

Status: fixed.

**Found by** an independent check of the fix of [bug 11912](bug-11912-a-sample-hides-a-held-back-removal.md), on real daemons. Release 0.3.0 has it too.

A region and one of its teams were both full, and a carrier held back a removal of that team. The region was raised, and the team a period later. The depot then allowed the removed member at once.

**Cause.** The wait for the carrier covered the whole region, and its time ran as soon as the region had room. Only a wait for revocations gave the full subtrees below it waits of their own.

**Fix.** A wait for held-back rosters does so too.

**Test.** `a_team_that_is_still_full_does_not_share_the_period_of_its_region`.

**Cost.** That team stays refused after its own raise until the carrier has been met, or for one period. That holds even if the carrier has been revoked since, because a retired honest carrier looks the same. So a thief who has brought real rosters into a full region can cost an honest full team one period, after her own revocation. An independent check showed that in 3 of 3 runs.
