# Bug 493: a peer that was refused for a declined revocation was told nothing

Status: fixed

**Found by:** a tester of the core, on real daemons.

## How it showed
A depot's full disk had declined the revocation of a tablet's admin. It refused the tablet four times, and the tablet went on saying yes for its admin, and for 12 keys that the depot had stored as revoked.

## Cause
The refusal had no revocation, although the spare held it. A second sponsor was not asked for either.

## Fix
Admission treats a declined revocation like a stored one (`has_fallen`). The peer is asked for its chains, gets a meeting if one is live, and is otherwise sent the revocations from the spare.

## Test
`thieves/witnesses/refused.rs`: `a_peer_is_told_of_…` and `a_declined_revocation_leaves_…`. The simulator now lets a refusal carry a revocation that may have been declined.
`a_declined_key_gets_no_meeting_through_a_puppet_…` demanded that the puppet get no fact. It now demands that it gets exactly that revocation.

## What it cost
One more round trip before such a refusal. A revocation that the spare has dropped cannot be sent: [bug 496](bug-496-a-refusal-without-proof.md).
