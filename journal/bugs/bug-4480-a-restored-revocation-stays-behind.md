# Bug 4480: a full subtree's revocation stays behind after a wipe or an upgrade

**Found by** [an independent check](../check-of-the-seeds-fixes.md). **Open.** It is older than the fix of [bug 4370](bug-4370-a-dead-enrollment-keeps-a-revocation-quiet.md), which left it.

A carrier holds a revocation as quiet, since its subtree was full. It is wiped, and provisioned from a snapshot in which a fallen sponsor has enrolled that key. A third daemon has two complete meetings with it, gets the live enrollment from another, and says `trusted`.
The same follows an upgrade, if 0.2.0 took the revocation after the cut-off enrollment. `compact` cured that case.

**Cause.** Only the order of the log tells such a record from one that a refused thief has planted. The second copy puts it back behind the enrollment.

**Why it stays open.** No fix was tried. Offering both kinds is [bug 481](bug-481-a-revoked-thief-plants-revocations.md) again. So the kind must be stored: in the log, the home and the second copy.

**Test.** `and_although_the_carrier_is_wiped_and_gets_that_enrollment_from_a_snapshot` is marked, and has a control.
