# Bug 2450: a few revoked subkeys shut a device's orphan out of a partial device

**Found by** an independent check of the fix of [bug 2402](bug-2402-subkeys-fill-the-room-for-orphans.md), which misses it. Release 0.2.0 has it too. **Open.**

A partial phone has imported a whole bundle, or has met a teammate that did. A tablet of another region is then revoked, and its revoker falls. The phone finishes six meetings with the root, does not take that orphan, and trusts the tablet under a second sponsor.

| what it takes | cause |
| --- | --- |
| The revoker had revoked 260 subkeys | A signer's room of 256 has no lanes |
| Five devices of a third region had replaced 500 each, and the revoker falls with her coordinator | What a signer has beyond 256 fills the strangers' room, and the phone does not know the revoker |
| The region had revoked 8,480, and its coordinator falls | All its signers drop back into the main lane |

No fix was tried. A reserve for members' orphans needs the offer to say which those are, and a carrier that holds no enrollment of a key cannot tell. A flag on imported records needs a new format, and does not help the teammate.

The marked test, of the first row only, is `an_admins_revoked_subkeys_leave_room_for_its_revocation_of_a_device`.
