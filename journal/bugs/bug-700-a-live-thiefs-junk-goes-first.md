# Bug 700: a live thief's junk in the spare holds up stored revocations on a poor link

Status: fixed

**Found by:** reading the first fix of [bug 661](bug-661-a-revoked-thiefs-junk-goes-first.md).

## How it showed

A thief that is not revoked has left 70 long revocations of its own subkeys in a full carrier's spare. In a meeting of 3 s at 60 kbit/s, none of 20 stored revocations of honest subkeys crossed.

## Cause

22 KiB of the spare went onto the link at once, outside the send window. The search for the stored ones waited behind that.

## What failed

To send only what the peer asks for is not enough, since it trusts those subkeys. Nor is it to take turns with the outbox, which is empty until the search has found something. Pacing with 5 KiB under way failed too: a probe is answered at once, and so all of that passed each question that waited.
With a feature bit in place of `Paced`, `the_worst_flood_does_not_hold_up_a_revocation_below_it` took 104 round trips, where 60 are allowed. The bit changes the salt of every meeting, so that limit seems not to hold for every salt. That was not traced.

## Fix

One message of about 1 KiB goes for each `Probe`, and the peer answers each message with an empty one. With the unasked one, two are under way, and a leader always has a probe open until all has come. Both sides must have said `Paced`, so a meeting with empty spares is the same as before, byte for byte.

## Test

`thieves/wrong_yes/unstored_junk.rs`, above all `those_of_subkeys_cross_in_the_first_meeting`.

## What it cost

About 2 KiB cross in a round trip, so a full spare of usual revocations takes a dozen, and a short meeting may bring only part of it. The next goes on from there. (Since [bug 686](bug-686-an-honest-spare-is-slow.md) that holds only until the stores agree.) Junk still gets those 2 KiB in each turn. There is no limit of 22 KiB any more. A peer of an earlier release still gets that much at once, but only of keys that it trusts, and so not again once it has stored them.
