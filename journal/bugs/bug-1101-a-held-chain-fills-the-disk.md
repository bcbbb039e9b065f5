# Bug 1101: a failed read beside a peer's chain passes for a full disk

Status: fixed

**Found by:** the simulator, as `Room`, at seed 911002937.

## How it showed
A device asked a peer for its chain, and got that chain in another meeting meanwhile. A read then failed while it stored the chain again. Until its next complete meeting it refused about unknown keys and teams, for want of room, although it had declined nothing that it lacked.

## Cause
Any failed delivery of a peer's facts counts as declined by the disk, and a shown chain was always delivered.

## Fix
A chain is delivered only if the store is seen to lack some of it. If that cannot be read, the exchange brings the chain like any other facts.

## Test
`a_failed_read_beside_a_chain_that_is_held_is_not_taken_for_a_full_disk`, which fails without the fix.
