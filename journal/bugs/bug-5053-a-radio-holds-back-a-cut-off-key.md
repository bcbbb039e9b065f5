# Bug 5053: a radio never sent a root's revocation of a key that it held to be cut off

Status: fixed

**Found by** an independent check of the clients. **Fixed** if the signer is live.

After a handover, a station had heard by radio of the leaver's revocation, but not of the successor. It imported a stolen tablet's code, and stayed silent. A depot in range went on trusting the tablet.

**Cause.** The fix of [bug 3271](bug-3271-the-radio-is-silent-without-the-enrollment.md) sent the sponsor's revocation in place of any that a key on that chain had signed. That is of no use to a hearer that knows a second sponsor. The repeats also stopped if the key was cut off after the first sending.

**Fix.** That exception is gone, for the radio and for dialing at once. A running timer whose key is cut off goes on among the orphans.

**Tests.** `a_radio_sends_a_live_signers_revocation_of_a_cut_off_key`, and the one behind it. A test in `test_modem.py` demanded the silence. It now has the fallen sponsor sign, and keeps its assertions.

**Cost.** These share the orphans' one turn in eight, and their quotas for dialing. None in a meeting, and no refusal.

**Left at first.** It was not sent if the fallen sponsor or the key itself has signed it. The station holds the same facts if a revoked thief has signed it for a puppet, and that junk must end with the thief. `and_sends_that_of_the_fallen_sponsor` is marked.

## The rest

The rule about the signer is gone. A radio now sends the revocation of any admin or device that a meeting would offer as an orphan, whoever signed it, and the device dials at once for it. What a refused thief has planted beyond her 64 is not sent, which is [bug 481](bug-481-a-revoked-thief-plants-revocations.md).

A count of 64 for each fallen admin was planned, and not needed. The list of orphans with timers is bounded already, is shared down the tree, and gets one turn in eight.

**Cost.** A thief's junk no longer ends at her fall, but when its timers run out.

**Tests that demanded the silence, and were replaced.** `…_and_an_admins_keys_not_after_her_fall` now demands that the fall goes first, that the junk keeps to one turn in eight, and that it ends. The test in `test_modem.py` now demands that the revocation is sent. `and_sends_that_of_the_fallen_sponsor` has lost its mark.
