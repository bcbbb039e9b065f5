# Bug 497: a cut-off device without the secret is not told by a carrier that it does not know

**Found by:** reading the code, during the fix of bug 495.

## How it shows
As [bug 495](bug-495-cut-off-without-the-secret.md), if either side holds no enrollment of the other: the carrier joined after the tablet's snapshot, or has never had the tablet's, or has compacted it away.

## Cause
Before a handshake, a key alone must show that its holder is a member. Otherwise whoever has an invitation could learn a device's team. The request and its answer have a fixed size, and no room for a chain.
A cure needs a further step in which chains are shown, and which an outsider cannot use to tell devices apart.

## Test
`thieves/wrong_yes/without_secret.rs`: `also_by_a_carrier_that_joined_later`, expected to fail.
