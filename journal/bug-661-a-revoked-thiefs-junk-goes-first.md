# Bug 661: a revoked thief's junk in the spare holds up stored revocations on a poor link

**Found by:** an independent check of the fix of [bug 620](bug-620-a-tight-disk-keeps-one-lot.md), which made it much easier.

## How it showed

A carrier is down to its reserve. Two revoked admins call it once each, with revocations of their puppets. It then stores 20 revocations of lost tablets. After three meetings on a link that carries 16 KB, a tablet still says yes for some of those, by an earlier agreement.
One thief is enough if its puppets lie five deputies down, since their proofs are longer. In meetings of 3 s at 60 kbit/s, 5 of 20 crossed in the first meeting, and a tablet that had just started got no agreement in four. Before that fix, none of these cases held anything up.

## Cause

Up to 64 for each fallen key now wait in the spare, where it was 16. `pushed` in `meeting/unstored.rs` sends them ahead of the exchange, in every meeting until the disk has room. The peer takes none, since it does not trust their keys.

## Test

`TightCarrier` in `processes/test_junk_ahead.py`. In its control the thieves do not call.

## Fix

Of keys that are cut off here, a meeting pushes four, drawn anew each time. The test fails without that.

## What is left

An independent check got round it. A thief that is revoked only afterwards plants revocations of puppets whose enrollments the carrier does not hold, so none counts as cut off. Those whose signer has fallen could count too, which was not tried. `test_junk_about_puppets_that_the_carrier_does_not_know` is expected to fail.

## What it cost

A peer that trusts such keys by a second sponsor may need several meetings to get them all from a carrier whose disk stays tight, and says yes meanwhile: [bug 662](bug-662-four-at-a-time.md). And by reading, a thief that is not yet revoked can still fill the 22 KiB of a carrier whose disk is full, with revocations of its own subkeys. That has no test.
