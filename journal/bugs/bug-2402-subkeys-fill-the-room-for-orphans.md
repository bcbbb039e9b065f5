# Bug 2402: honestly revoked subkeys filled a partial device's room for orphans

Status: fixed. Its rest was bugs 2401 and 2450.

**Found by** an independent check of a record of clients' requests. **Partly fixed.** [Bug 2401](bug-2401-a-region-with-very-many-revoked-subkeys.md) and [bug 2450](bug-2450-a-few-subkeys-shut-out-an-orphan.md) are the rest: 260 revoked subkeys can still have the same effect.

A phone imported a whole bundle with 8,480 revoked subkeys of another region. A tablet there was then revoked by one of its two sponsors, who was revoked too. The phone met the root 31 times, never took that orphan, and trusted the tablet.

**Cause.** A partial store holds no enrollment of those subkeys, so they counted against the room of their region (8,192) and of the root (16,384). What did not fit filled the strangers' room.

**Fix.** A partial store counts the orphans that live devices of other scopes have signed in a lane of their own, and those of live team admins in another. The main lane is left to fallen signers, coordinators, roots and its own scopes.

Separate lanes alone were the first idea. A thief could have emptied either again and again, by revoking its signers or enrolling them anew. So a lane takes nothing while the main one is full, and its overflow below the root counts in the main one.
To let `import` pass those revocations over would have widened limit H.

**Test.** `revoked_subkeys_of_another_region_leave_room_for_its_unattached_revocations`.

**Cost.** A stolen admin of another scope can give a partial device up to three times its share of orphans. Counting the room takes three more lookups for each signer.
