# Bug 11018: a raised region stays refused for a period

Status: fixed.

**Found by** an independent check of the fixes that followed release 0.3.0, on real daemons. It was bred by the fix of [bug 11106](bug-11106-a-full-region-passes-over-removals.md).

With 300 teams, 5 of 6 depots refused all of them after five complete meetings and a restart. With 100 teams, 2 or 3 of 5 did. With 20 teams none did, nor any of 3 depots of 0.3.0.

**Cause.** By reading, each declined roster that is pushed out of the list leaves a wait for its signer. Over 64 of those become one wait for the region with `Cause::Unnamed`, which no meeting ends, even if all had the same peer as their cause.

**Fix.** A full list first merges the entries of one peer, and the wider entry keeps that peer. A meeting that ends a wait leaves it in place for each part that it has left out, because that part was full on either side.

**Tests.** `one_meeting_ends_all_the_waits_that_its_peer_has_caused` and the test after it, in `meetings/same_facts/no_room/unsampled.rs`.

**Cost.** A part that was left out stays refused until that peer has brought it, or for one period with room. Entries of different peers are still merged into one that no meeting ends, if none of those peers has eight around the busiest subtree.
