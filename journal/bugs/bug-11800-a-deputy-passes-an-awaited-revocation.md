# Bug 11800: a second sponsor gave a yes for a key whose revocation was awaited

Status: fixed.

**Found by** a search for [more bugs of the kind of 11007](../decisions/doubts-by-key.md), and shown on daemons of release 0.3.0. A team was full on a depot, and a carrier had 600 revocations there, of which 256 crossed. Another device then brought the same tablets under a deputy's chain. The depot trusted the other 344. Under their first chain it refused them as `fact_awaited`.

**Cause.** The wait was noted for the full subtree, and stopped only grants in that subtree. The same went for the signers of rosters, and for the keys that a bulletin lists as unsure. The wait was also deleted when any key above that subtree was revoked, as a leaver is after a handover.

**Fix** (`freshness/awaited_revocations.rs`).

- A wait stops a grant if any key on its chain has a live enrollment in the awaited subtree.
- Revocations that the device has verified stop their keys under any sponsor. That wait goes on for as long as the key at the top of its subtree is trusted by any chain.
- A bulletin lists that key under each of its chains.

**Tests.** `thieves/witnesses/second_sponsors.rs`, which also has a thief's false account with a made-up chain.

**Cost.** While any revocation is awaited, a question looks up the grants of each key on its chain. Only enrollments that arrived after the wait began are refused, as with one sponsor. But a wait without names now also refuses the copies of a handover that arrive during it. The old grants still give a yes, until the leaver is revoked. A wait for verified revocations then goes on refusing those copies, until the operator hands the revocations in. That takes over 512 revoked keys in one full subtree.

**What is left** is [bug 11807](bug-11807-a-leavers-revocation-ends-a-wait.md).
