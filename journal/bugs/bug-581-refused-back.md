# Bug 581: a carrier that a refusal had just cut off refused back, and handed over nothing

Status: fixed

**Found by:** an independent check of the fixes of bugs 490 to 495, on real daemons.

## How it showed
A tablet and a carrier were below one admin. The tablet had a second sponsor, and knew that the admin was revoked. After their call it still said yes for 7 of the carrier's 12 revoked keys.

## Cause
The revocation in the `Refuse` also felled the only chain of the tablet that the carrier held. A refused side did not ask for another, and nor did one that had asked before.

## Fix
It asks, and answers the refusal afterwards. The chains that a peer has shown are kept, and judged anew when one falls (`watch_peer`).

## Test
`thieves/witnesses/refused.rs`: `a_carrier_hands_over_its_revocations_although_…` and `a_peer_that_has_shown_two_chains_…`.

## What it cost
A round trip in such a call, and the memory of the shown chains.
