# Bug 11017: a handover that comes with the revocation ends the wait for a whole witness

Status: open (wrong yes). **A depot of 0.2.0 that is handed over.** A device with `keep` refuses about other scopes after it has met such a depot. If it then learns in one meeting that the depot's sponsor is revoked and that a deputy has enrolled the depot, it answers again, and can allow a member whose removal only that depot had. Upgrade the depot, and let the device meet a whole one.

**Found by** an independent check of the fixes that followed release 0.3.0, on real daemons. Release 0.3.0 has it too. The fix of [bug 11801](bug-11801-a-leavers-revocation-ends-the-wait-after-an-old-peer.md) covers only a handover that came in an earlier meeting.

It showed in 3 of 3 runs, and outlasted a restart. With the handover one meeting earlier, the phone refused in 2 of 2.

**Cause.** By reading, revocations cross first, and `review_uncompared` ends the wait for good on that early agreement, before the new enrollment has come.

**Not fixed.** Waiting for an exhaustive agreement would keep a thief's revocation from ending the wait among phones of different scopes. The wait should rather be kept, and count only while its peers look trusted.

**Test.** None yet.
