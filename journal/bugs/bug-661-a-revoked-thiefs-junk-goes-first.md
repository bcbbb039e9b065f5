# Bug 661: a revoked thief's junk in the spare holds up stored revocations on a poor link

Status: fixed

**Found by:** an independent check of the fix of [bug 620](bug-620-a-tight-disk-keeps-one-lot.md), which made it much easier.

## How it showed

A carrier is down to its reserve. Two revoked admins call it once each, with revocations of their puppets. It then stores 20 revocations of lost tablets. After three meetings on a link that carries 16 KB, a tablet still says yes for some of those, by an earlier agreement.
One thief is enough if its puppets lie five deputies down, since their proofs are longer. In meetings of 3 s at 60 kbit/s, 5 of 20 crossed in the first meeting, and a tablet that had just started got no agreement in four. Before that fix, none of these cases held anything up.

## Cause

Up to 64 for each fallen key now wait in the spare, where it was 16. `meeting/unstored.rs` sent them ahead of the exchange, in every meeting until the disk had room. The peer took none, since it does not trust their keys.

## What failed

The first fix pushed only four of keys that are cut off here. That brought [bug 662](bug-662-four-at-a-time.md), and an independent check got round it with puppets whose enrollments the carrier does not hold. The carrier cannot tell what is junk to its peer.

## Fix

So it no longer guesses. It pushes the first 1,271 bytes, and any root's revocation, and names the other keys in `Revoked`. The peer asks for those that it trusts, as all earlier releases do too. [Bug 700](bug-700-a-live-thiefs-junk-goes-first.md) has the junk that it does ask for.

## Test

`TightCarrier` and `PlantedBeforeTheFall` in `processes/revocations_cross/test_junk_ahead.py`. In their controls the thieves do not call.

## What it cost

Up to 2 KiB of names in each meeting while the spare is full. All but the first few cross a round trip later, and a leader that has named any sends no facts between the follower's first message and its `Probe`.
