# Bug 2450: a few revoked subkeys shut a device's orphan out of a partial device

Status: fixed

**Found by** an independent check of the fix of [bug 2402](bug-2402-subkeys-fill-the-room-for-orphans.md), which misses it. Release 0.2.0 has it too. **Fixed.** [Bug 3100](bug-3100-a-live-signers-room-is-full.md) is a related case.

A partial phone has imported a whole bundle, or has met a teammate that did. A tablet of another region is then revoked, and its revoker falls. The phone finishes six meetings with the root, does not take that orphan, and trusts the tablet under a second sponsor.

| what it takes | cause |
| --- | --- |
| The revoker had revoked 260 subkeys | A signer's room of 256 has no lanes |
| Five devices of a third region had replaced 500 each, and the revoker falls with her coordinator | What a signer has beyond 256 fills the strangers' room, and the phone does not know the revoker |
| The region had revoked 8,480, and its coordinator falls | All its signers drop back into the main lane |

**Cause.** The room of an orphan followed from its signer's standing today. So a fall moved it to another lane. To keep a thief from emptying a room in that way, each room's overflow counted in the next, and honest imports overflow.

**Fix.** The room follows from the order of the log (`ingest/orphans/room.rs`). An orphan that came while its signer was live stays in that lane, so the fall finds the main lane free. Only one that came before its signer was known can count as a stranger's. The rules for overflow are gone, and so is the rule that a full main lane closes the others. Nothing new is stored, so it also mends a store that has imported already, and its teammates.

A reserve for members' orphans was not built: it needs the offer to say which those are, and a carrier that holds no enrollment cannot tell. Nor was a flag on imported records, which does not help the teammate.

**Tests.** In `partial_carriers.rs`: `an_admins_revoked_subkeys_leave_room_…`, `revoked_subkeys_of_a_third_region_…` and `so_do_twice_as_many`. `a_signer_that_falls_and_is_enrolled_again_…` holds the new bound.

**Cost.** No refusal. On a partial device a signer of another scope has 256 places while it is live, and 256 after its fall. A subtree's bound is as before.

A wipe brings the revocations back before the enrollments. What then exceeds a signer's room counts as a stranger's, as it did.
