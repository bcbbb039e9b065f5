# Bug 870: a quiet revocation is not offered after the operator has handed it in

Status: fixed

**Found by:** the simulator (seed 871000297 with `--at-home`, at the time).

## How it shows
A revocation comes with its key's enrollment, which a full subtree declines. It is kept as quiet: in force, and not offered. The operator then hands in the same revocation, and the device lists it. But no meeting offers it until the device restarts.
The device itself gives no yes. The revocation still travels once the key has a live enrollment there, and in answer to a question about the key.

## Cause
The list of orphans looks only for keys that are newly revoked or enrolled. A quiet revocation that comes to be held is neither.
If the operator handed in another revocation of that key, even a restart did not help: the list goes by the first, which stayed quiet.

## Fix
Any revocation of such a key that does not come from a peer wakes the quiet one, and the list is then made anew, as at a start. No peer can cause that work.
An entry in the index would have been exact, but needs a read of the first record for every repeat, and a bad sector there would stop a commit.

## Test
`a_quiet_revocation_is_offered_once_the_operator_has_handed_it_in`, with both revocations.
