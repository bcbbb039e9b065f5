# Bug 11017: a handover that comes with the revocation ends the wait for a whole witness

Status: fixed.

**Found by** an independent check of the fixes that followed release 0.3.0, on real daemons. Release 0.3.0 has it too. The fix of [bug 11801](bug-11801-a-leavers-revocation-ends-the-wait-after-an-old-peer.md) covers only a handover that came in an earlier meeting.

It showed in 3 of 3 runs, and outlasted a restart. With the handover one meeting earlier, the phone refused in 2 of 2.

**Cause.** By reading, revocations cross first, and `review_uncompared` ends the wait for good on that early agreement, before the new enrollment has come.

**Fix.** A revocation no longer ends a wait. Each question finds out whether the wait's peer is cut off, and only then passes over it. Up to eight peers have a wait each, so two peers of one leaver are handed over separately, which bug 11801 had left.

Waiting for an exhaustive agreement before ending the wait was the other option. It would have kept a thief's revocation from ending the wait among phones of different scopes.

**Test.** `nor_does_it_if_the_handover_comes_after_it`.

**Cost.** Between the revocation and the handover's arrival the phone answers, as before. No further refusal.

**What is left.** Beyond eight peers, the closest share a wait. A handover of only those, after their common sponsor's revocation, does not bring it back.
