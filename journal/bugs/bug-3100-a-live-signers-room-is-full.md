# Bug 3100: a live signer's revoked subkeys shut out its revocation of a device below a fallen admin

Status: fixed

**Found by** reading, beside the fix of [bug 2450](bug-2450-a-few-subkeys-shut-out-an-orphan.md). Release 0.2.0 has it too.

A coordinator has herself revoked 256 subkeys, and a partial phone of another region has imported those. She revokes a tablet, and then its admin, before the phone has heard of the first. The phone does not take that orphan, and trusts the tablet under a second sponsor. A whole device gets it in her notice, which the phone does not keep.

**Cause.** She has not fallen, so her room is the one that the subkeys have filled.

**Not built.** The revocation's proof shows that a sponsor in between has fallen, so it could have that sponsor's room. But an offer names only the key and the signer, so the phone would have to fetch every orphan to find out. It needs another kind of name on the wire.

The test is `so_do_those_of_a_coordinator_who_has_not_fallen`.

## Fix

On a partial device, a root or a coordinator may now sign half of her subtree's room, which is 8,192 or 4,096 orphans, in place of 256. Her thief could fill that room through puppets before, and the other half stays for her teams. The room for quiet revocations is unchanged.

This moves the bound out of plain use. Beyond it, the case is [bug 13](bug-13-revocations-left-behind.md).

The test has lost its mark, and `a_stolen_coordinator_fills_only_half_of_her_regions_room` is new. The history checker judges this room only on whole devices, so its bound is unchanged.

**A first version** gave that room on whole devices too. Two saved floods of stolen coordinators then passed their limit of 256, by 474 and 113. A whole device holds the subkeys' enrollments and needs no more room, so it keeps the old bound.
