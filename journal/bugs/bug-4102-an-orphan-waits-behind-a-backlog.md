# Bug 4102: a revocation waits behind a backlog if its carrier lacks the enrollment

Status: fixed

**Found by** an independent check of the core. **Partly fixed.**

A driver who lacked 8,000 enrollments needed two or three meetings of 3 s to revoke five tablets at a gate. Wiped, in a network of 40,000 devices, he needed 14 and 26.

**Cause.** Such a revocation has no mark, and is in no announcement. It crossed once its enrollment had, or last of all as an orphan.

**Fix.** Beside [its news](bug-3273-a-removal-waits-behind-a-backlog.md), each side names the keys of its 32 latest orphans, and the peer probes for those that it trusts. They come from the index's queue of unmarked keys, so they outlast a restart.

**Weighed.** Named as items, they would be fetched and dropped in every cut meeting by a peer that does not know their keys. `Revoked` may be said only once, and the opening may need it.

**Test.** `revocations_overtake_a_backlog_although_their_carrier_lacks_the_enrollments`.

**Cost.** A fourth form of the optional message `News`. Up to 260 bytes and 32 lookups each way, once in a meeting with a backlog, also with a thief. No refusal.

**Left.** An orphan with 32 later ones behind it still waits, whether those are a thief's, a fallen team's or a wiped carrier's. So do all towards release 0.2.0. Naming every one would cost a wiped carrier megabytes in each meeting. `so_do_more_unattached_revocations_than_are_named` is marked.

## The rest

[News overtakes in one queue](../decisions/news-overtakes.md): orphans are named for as long as the peer asks for them, and beside a large backlog in a 64th of the link even if it does not. The latest are shared by their signers' subtrees. The marked test has lost its mark. A peer of release 0.2.0 still hears of 32.
