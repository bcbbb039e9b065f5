# Bug 4521: a failed read of a key called revoked stops the yes for the caller's whole subtree

Status: fixed

**Found by** the simulator, seed 4200004899. **Fixed.** The fix of bug 78 bred it.

A coordinator named her revoked keys while the phone's reads timed out. The phone then refused about another key in her region, which it had answered before.

**Cause.** `note_called_revoked` could not tell which key a name meant if a read failed, and noted the peer's own subtree. That lasted until the next meeting with a witness, although reads worked again. It gave no wrong answer.

**Fix.** An unread name is kept beside the peer's subtree, and each answer matches it against the admins and devices below that peer on the grant's chain (`freshness/called_revoked.rs`). Dropping it instead would bring back the yes of bug 78.

**Tests.** `a_failed_read_of_a_key_called_revoked_…`, and `but_that_key_gets_none`.

**Cost.** None in a meeting. Each unread name takes one of the 512 places, from the peer's own share.
