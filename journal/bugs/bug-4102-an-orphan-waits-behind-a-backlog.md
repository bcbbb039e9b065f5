# Bug 4102: a revocation waits behind a backlog if its carrier lacks the enrollment

**Found by** an independent check of the core. **Open.**

A driver who lacked 8,000 enrollments needed two or three meetings of 3 s to revoke five tablets at a gate. Wiped, in a network of 40,000 devices, he needed 14 and 26.

**Cause.** Such a revocation has no mark, and is in no announcement. It crosses once its enrollment has, or last of all as an orphan.

No fix was built. The one to try is to name the latest orphans among [the news](bug-3273-a-removal-waits-behind-a-backlog.md), for the peer to probe. It would not help a wiped carrier, all of whose revocations are orphans.

Marked test: `revocations_overtake_a_backlog_although_their_carrier_lacks_the_enrollments`.
