# Bug 12622: the cross-check makes a phone's first meeting with each peer larger

Status: open (cost). After 1,500 devices with 40 subkeys each have been retired, a phone's first meeting with each peer takes 53 to 165 KB, where it took 11 to 64 KB without the cross-check. A restart brings a part of that back. Answers and revocations of live keys do not wait for it.

**Found by** an independent check of meetings. [The cross-check](../decisions/cross-check.md) has bred it.

**Cause.** The phone sends 3 bytes for each of its dead keys, or hears 8 for each of the peer's old revocations. A range in which it has found nothing is remembered for that one peer, and only in memory. After a restart of the phone, a meeting took 60 to 63 KB against 38 to 40 KB.

**Not fixed, and not tried.** One peer's word cannot stand for another's, since a liar could then hide an honest peer's revocation. The ranges could be kept across a restart in the file that has the heard pages. That would not help a first meeting.

**Test.** `a_restart_does_not_bring_the_check_back` in `thieves/revocations_cross/carried/many_dead_keys.rs` is marked.
