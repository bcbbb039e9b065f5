# Bug 4256: a hearer dropped the revocation of a cut-off key, and later trusted that key

Status: limit A. **A short datagram names an enrollment that the receiver lacks.** If a whole revocation does not fit a single datagram, the datagram leaves out the parts that are in the key's enrollment. A receiver that knows the key only by another enrollment reports `unknown_key`, and needs a later repeat of the broadcast, or a meeting. Without the named enrollment, no device can tell such a datagram from a forgery.

**Found by** an independent check of the clients.

A depot heard by radio of a sponsor's revocation, and then of its tablet's, which it dropped. A second sponsor's enrollment then made the tablet trusted. In the other order it was denied.

A hearer took only the revocations of trusted keys. It now also takes that of a cut-off key, as a meeting takes an orphan, if it trusts the signer. The held enrollment pays for the room.

Test: `the_revocation_of_a_cut_off_key_is_taken`. The history checker's judge had the old rule, and now has the new one. It costs one commit for each such key, and no refusal.

**Open at first** if the fallen admin has signed it. Her thief has the members' secret and can sign the same bytes for every key below her, so taking those would let a revoked thief write to every disk in range. `a_datagram_brings_in_only_valid_revocations_of_trusted_keys` forbids that. A repeat or a meeting brings the revocation once the key is trusted. The marked test is `also_if_the_fallen_admin_has_signed_it`.

An independent check showed two more open cases on real processes, which now have marked tests beside that one. The cut-off key may have revoked itself. Or the signer knows of the handover, so that a single `datagram` names the successor's enrollment, which the hearer lacks. A broadcast mends the second, since some of its repeats go whole. Sending every such datagram whole was not tried: it fits few radios.

**Rejected for the two cases with a fallen signer, unbuilt:** giving such a datagram the room that [a refused caller](bug-481-a-revoked-thief-plants-revocations.md) has. The hearer sees the same bytes in two histories: the key's owner revoked it, or a revoked thief made a puppet do so. `also_if_the_key_has_revoked_itself` demands that it is taken, and `a_datagram_brings_in_only_valid_revocations_of_trusted_keys` that it is dropped. So any fix would loosen a test of thieves.

## The fix of those three cases

The objection above does not hold: a revoked thief can write the same revocations to the same disk by calling it. So a hearer now takes a cut-off key's revocation whoever signed it. If it does not trust the signer, it stores it exactly as it would a refused caller's: 64 for each fallen admin are passed on, and further ones are only in force. A single `datagram` goes whole where that fits, if the key has several enrollments. The three tests have lost their marks.

**The second opinion** asked what a day of replays costs. One that is held already costs no signature check and no write, and a forgery costs only its signatures. `a_revoked_thief_gets_no_more_passed_on_by_radio_than_by_calling_…` checks the replays and the 64.

**Changed checks.** `a_datagram_brings_in_only_valid_revocations_of_trusted_keys` demanded the drop. It now demands that an invalid revocation of a cut-off key, and a cut-off signer's of an unknown key, change nothing. The history checker's judges `datagrams` and `travel` no longer ask for a trusted signer.

## What is forced

In one history a short datagram names a successor's enrollment, which the hearer lacks, and is genuine. In another a thief has sent random bytes of that form. The signature covers the consent in that enrollment, and the datagram does not even name the key. So the hearer cannot tell them apart. The marked test is `also_if_that_datagram_has_room_only_for_the_short_form`.

An independent check found that this holds for the hearer. But the limit also covered a sender that had room for the whole revocation, which is now fixed as [bug 7103](bug-7103-a-single-datagram-needlessly-short.md).
