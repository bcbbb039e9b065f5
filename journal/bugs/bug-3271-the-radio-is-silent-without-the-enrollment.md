# Bug 3271: a radio did not send a revocation whose enrollment it lacked

Status: fixed

**Found by** an independent check of the clients. **Fixed.**

A station imported the urgent code of a tablet that was enrolled since its last meeting. It sent nothing, and a depot in reach went on trusting the tablet.

**Cause.** It had timers only for keys with a live enrollment, and so judged its hearers by its own store.

**Fix.** Orphans have timers too, and go whole. Anyone can make them up, so together they get at most one turn in eight. They share 64 places by their signers, with one share for all unknown signers. Nothing is sent for a signer that is known to have fallen, or for a device's subkeys. No hearer stores or relays junk.

**Rejected.** Sending only what was handed in here: nothing records that over a restart, and a courier may bring the orphan in a meeting. Sending only what a trusted admin has signed: a paper is signed by the unknown key itself.

The first version also sent the revocation of a cut-off key by a signer on that dead chain, which `test_modem.py` forbade. Holding it back was [bug 5053](bug-5053-a-radio-holds-back-a-cut-off-key.md).

**Tests.** `a_radio_sends_a_revocation_whose_enrollment_only_the_hearer_holds`, `revocations_of_made_up_keys_get_one_turn_in_eight_…` and `a_tablets_made_up_subkeys_are_never_sent_…`.

**Cost.** A thief who meets the station can waste an eighth of its turns, and for unknown signers that lasts until their timers run out. Each turn reads the new revocations of subkeys too, and an orphan with more than 1,024 revocations behind it at a start is left to meetings. So is one whose signer is cut off only at the sender, since it looks like a fallen thief's junk.
