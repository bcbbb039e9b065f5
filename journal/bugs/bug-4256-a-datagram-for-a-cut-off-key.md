# Bug 4256: a hearer dropped the revocation of a cut-off key, and later trusted that key

Status: open (wrong yes). A hearer drops the datagram of a cut-off key if the fallen admin or the key itself signed it, or if it names only a successor's enrollment.

**Found by** an independent check of the clients. **Partly fixed.**

A depot heard by radio of a sponsor's revocation, and then of its tablet's, which it dropped. A second sponsor's enrollment then made the tablet trusted. In the other order it was denied.

A hearer took only the revocations of trusted keys. It now also takes that of a cut-off key, as a meeting takes an orphan, if it trusts the signer. The held enrollment pays for the room.

Test: `the_revocation_of_a_cut_off_key_is_taken`. The history checker's judge had the old rule, and now has the new one. It costs one commit for each such key, and no refusal.

**Open** if the fallen admin has signed it. Her thief has the members' secret and can sign the same bytes for every key below her, so taking those would let a revoked thief write to every disk in range. `a_datagram_brings_in_only_valid_revocations_of_trusted_keys` forbids that. A repeat or a meeting brings the revocation once the key is trusted. The marked test is `also_if_the_fallen_admin_has_signed_it`.

An independent check showed two more open cases on real processes, which now have marked tests beside that one. The cut-off key may have revoked itself. Or the signer knows of the handover, so that a single `datagram` names the successor's enrollment, which the hearer lacks. A broadcast mends the second, since some of its repeats go whole. Sending every such datagram whole was not tried: it fits few radios.

**Rejected for the two cases with a fallen signer, unbuilt:** giving such a datagram the room that [a refused caller](bug-481-a-revoked-thief-plants-revocations.md) has. The hearer sees the same bytes in two histories: the key's owner revoked it, or a revoked thief made a puppet do so. `also_if_the_key_has_revoked_itself` demands that it is taken, and `a_datagram_brings_in_only_valid_revocations_of_trusted_keys` that it is dropped. So any fix would loosen a test of thieves.
