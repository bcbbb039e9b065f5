# Bug 4202: a full disk is sent the same revoked subkeys in every meeting

Status: open (stall). A device whose disk is full is sent the same revocations of subkeys again in every meeting, which wastes airtime. Free some space.

**Found by** an independent check of the core. **Fixed,** but for the wasted bytes. Release 0.2.0 has it too.

3,000 tablets had each replaced three subkeys, and a gate's disk was full. The root also held the revocations of 15 subkeys that the gate trusted. After 15 meetings of 3 s it still said `trusted` for 5 to 10, with no progress. With room, all had crossed after 8. Uncut, each meeting moved 2.5 to 3.9 MB again.

**Cause.** `Outbox::take` sends every mark to a full disk. The peer declines the enrollment, so it never gets the mark, and the next meeting begins with the same ones. The marks of keys that it trusts had no precedence.

**Fix.** Once a full disk has declined 64 revocations in a meeting, it surveys its trusted keys in all that is not agreed, from where it last stopped with that peer (`meeting/leftovers/full_disk.rs`). The answers overtake the other marks. It needs no new message, so a carrier of 0.2.0 answers too.

**Weighed.** Sending only samples, as to a full subtree, would save the bytes. But a full disk keeps those revocations while it has room for them, and they would stay behind. A survey that every meeting had to finish would cost a full device 8 bytes for each trusted key in the network, each time.

**Test.** `and_also_to_a_full_one` in `meetings/same_facts/no_room/resent.rs`. What is left has a marked test beside it, in `resent_bytes.rs`. With 2,000 revoked subkeys, the first and the third meeting each move about 3.3 MB.

**Cost.** Up to 16 names, or 128 bytes, and their reads, for each declined revocation. That ends after one pass. No refusal.

**Left.** The other marks still cross again in every meeting until the disk has room. A restart forgets the place, and the survey then begins at a random one.
