# Bug 11018: a raised region stays refused for a period

Status: open (stall). If a region of about 100 teams or more fills its allowance and is raised, a device can refuse all its teams as `fact_awaited` for one period, although it has met the peer that brought the rosters and holds them all. Raise an allowance before it is full.

**Found by** an independent check of the fixes that followed release 0.3.0, on real daemons. It was bred by the fix of [bug 11106](bug-11106-a-full-region-passes-over-removals.md).

With 300 teams, 5 of 6 depots refused all of them after five complete meetings and a restart. With 100 teams, 2 or 3 of 5 did. With 20 teams none did, nor any of 3 depots of 0.3.0.

**Cause.** By reading, each declined roster that is pushed out of the list leaves a wait for its signer. Over 64 of those become one wait for the region with `Cause::Unnamed`, which no meeting ends, even if all had the same peer as their cause.

**Not fixed.** `widen_held_back` could keep a common cause. But `end_held_back` looks for skipped subtrees only above a wait, so a wider wait could then end although the peer had skipped a part of it.

**Test.** None yet.
