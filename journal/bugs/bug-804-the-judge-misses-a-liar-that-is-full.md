# Bug 804: the simulator missed one way in which a liar passes for an earlier release

Status: fixed in the judge

**Found by:** the simulator (seed 75002989 at the time).

## How it showed
A device refused with `fact_awaited` about a new key in a subtree that had been full, and the judge found no cause.

## Cause
The judge was wrong. A liar had garbled its empty `RevokedIn`, and then said that it was full there too. So the subtree was left out with no account, and the device awaited any revocation in it, as [the protocol](../../docs/protocol.md#allowances) says. The judge allowed that only after a liar's facts, `Ack` or `LeftOut`.

## Fix
It also allows it after `KnownFull`, still only from a liar that has given no account, and only where the device has been full (`link/traffic.rs`). The library is unchanged.

## Test
`a_liar_that_drops_its_empty_account_and_says_that_it_is_full_may_cause_a_wait` in the simulator's `found/limits.rs`.
