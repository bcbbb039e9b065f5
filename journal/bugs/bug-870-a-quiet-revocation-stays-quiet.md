# Bug 870: a quiet revocation is not offered after the operator has handed it in

**Found by:** the simulator (seed 871000297 with `--at-home`, at the time).

## How it shows
A revocation comes with its key's enrollment, which a full subtree declines. It is kept as quiet: in force, and not offered. The operator then hands in the same revocation, and the device lists it. But no meeting offers it until the device restarts.
The device itself gives no yes. The revocation still travels once the key has a live enrollment there, and in answer to a question about the key.

## Cause
The list of orphans notes whether each is quiet when its key is first revoked, and does not look again.

## Fix
None was tried.

## Test
`a_quiet_revocation_is_offered_once_the_operator_has_handed_it_in` is expected to fail.
