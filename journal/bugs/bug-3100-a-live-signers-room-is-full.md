# Bug 3100: a live signer's revoked subkeys shut out its revocation of a device below a fallen admin

Status: open (wrong yes). A partial device that holds 256 subkeys' revocations by a coordinator can miss her revocation of a device below a fallen admin.

**Found by** reading, beside the fix of [bug 2450](bug-2450-a-few-subkeys-shut-out-an-orphan.md). **Open.** Release 0.2.0 has it too.

A coordinator has herself revoked 256 subkeys, and a partial phone of another region has imported those. She revokes a tablet, and then its admin, before the phone has heard of the first. The phone does not take that orphan, and trusts the tablet under a second sponsor. A whole device gets it in her notice, which the phone does not keep.

**Cause.** She has not fallen, so her room is the one that the subkeys have filled.

No fix was tried. The revocation's proof shows that a sponsor in between has fallen, so it could have that sponsor's room. But an offer names only the key and the signer, so the phone would have to fetch every orphan to find out. It needs another kind of name on the wire.

The marked test is `so_do_those_of_a_coordinator_who_has_not_fallen`.
