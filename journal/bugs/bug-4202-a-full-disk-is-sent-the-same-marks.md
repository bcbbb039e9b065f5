# Bug 4202: a full disk is sent the same revoked subkeys in every meeting

**Found by** an independent check of the core. **Open.** Release 0.2.0 has it too.

3,000 tablets had each replaced three subkeys, and a gate's disk was full. The root also held the revocations of 15 subkeys that the gate trusted. After 15 meetings of 3 s it still said `trusted` for 5 to 10, with no progress. With room, all had crossed after 8. Uncut, each meeting moved 2.5 to 3.9 MB again.

**Cause.** `Outbox::take` sends every mark to a full disk. The peer declines the enrollment, so it never gets the mark, and the next meeting begins with the same ones. The marks of keys that it trusts have no precedence.

**No fix was tried,** for want of time. To try: treat a full disk like a full subtree, so that it surveys its trusted keys from where it stopped, and is sent only samples of the other marks. Merely to send no enrollment along would shorten each meeting, but they would still all begin alike.

The marked test is `and_also_to_a_full_one` in `meetings/same_facts/no_room/resent.rs`.
