# Bug 800: late facts overtake the empty account, and a full peer then waits for a period

Status: fixed

**Found by:** the simulator (seeds 73006229 and 73009145 at the time).

## How it showed
A device with a full subtree met an honest peer of its own release. Once it had room again, it refused with `fact_awaited` about every key newly enrolled there, for one period, although it lacked no revocation. It gave no wrong yes.

## Cause
A side says that it gives accounts by an empty `RevokedIn` as the exchange begins. Late facts were put ahead of all other messages, and so ahead of that one. A peer that declined one of them before the rest had arrived took the sender for an earlier release, and awaited any revocation in the subtree.

## Fix
The empty account stays ahead of late facts (`meeting/exchange/sending.rs`). It agrees on nothing, so they still precede all that does.

## Test
`no_late_fact_goes_ahead_of_the_empty_account` in `thieves/witnesses/revoked_in.rs`.

## What it cost
Nothing. The order is the one that the protocol describes.
