# Bug 4521: a failed read of a key called revoked stops the yes for the caller's whole subtree

**Found by** the simulator, seed 4200004899. **Open.** The fix of bug 78 bred it.

A coordinator named her revoked keys while the phone's reads timed out. The phone then refused about another key in her region, which it had answered before.

**Cause.** `note_called_revoked` cannot tell which key a name means if a read fails, and notes the peer's own subtree. That lasts until the next meeting with a witness, although reads work again. It gives no wrong answer.

**Not tried,** for want of time: keep the unread names beside the peer's subtree, and match them against a grant's chain at each answer. Dropping them instead would bring back the yes of bug 78.

**Test.** `a_failed_read_of_a_key_called_revoked_…` is marked.
