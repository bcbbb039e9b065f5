# Bug 4370: a cut-off enrollment keeps a revocation from being passed on

Status: fixed

**Found by** the simulator: seed 4100004755 on `2d3048cc`. **Fixed.** It is a case that the fix of [bug 2601](bug-2601-a-quiet-revocation-in-a-complete-meeting.md) missed.

A full subtree declines a key's enrollment, so its revocation is stored as quiet. The carrier also holds an enrollment of that key by a fallen sponsor. It then has a complete meeting without offering the revocation, and that peer trusts the key once it gets the live enrollment.

**Cause.** The list of orphans left out every quiet revocation whose key has an enrollment. That is meant for those which [a refused thief plants](bug-481-a-revoked-thief-plants-revocations.md). Our first guess, a fault in the queue of unmarked keys, was wrong.

**Fix.** For each order:

- If the cut-off enrollment comes first, it has paid for the revocation. That is stored like any paid orphan from a trusted peer, and not as quiet.
- If it comes later, the revocation stays on offer, and in the quiet room. A planted one comes after its enrollment.

**Tests.** `meetings/revocations_cross/quiet.rs` has both orders. The simulator's judge now demands that a revocation in the first case is listed, where it demanded that it is quiet.

**Cost.** No refusal. At most one more listed revocation for each cut-off enrollment, which a trusted peer could already bring as an orphan.

**Left, by reading.** A quiet record that lies behind a cut-off enrollment cannot be told from a planted one, and is not offered. That holds for one which an earlier release stored in the first case. Provisioning can also put the second case's records in that order.
