# Bug 1740: a second round renews a meeting's bound on orphans

Status: open (stall). In a new device's first meeting with its sponsor, twice the usual bound of unattached revocations can cross. That costs airtime only.

**Found by:** [the run of 40,000 devices](../checks/the-fleets-61-alarms.md), twice. **Fixed.**

A meeting is to take at most 512 orphans from below one revoked key, unless the device holds their enrollments ([bug 146](bug-146-a-large-dead-subtree.md)).
`Lot::most_wanted` keeps that bound by what the present round offers. If a revocation reaches the leader from elsewhere meanwhile, a second round begins.
Its chosen names may be others, and the pages that the device now holds whole no longer count. So each round can bring 512.

The most seen is 1,019 in one meeting, or about 100 kB too much. They are valid revocations, which the next meetings would have brought. They come last in a meeting, and the rooms on disk hold.
Partial devices are the likeliest to show it, since they hold no enrollments of other scopes' subkeys.

| option | outcome |
| --- | --- |
| Count for the whole meeting, by the highest revoked key on the signer's chain, and stop a second round at 512 | Built, on the branch `tried/orphan-pacing`. The test below, 121 neighbours, 100 seeds and the scenario of real processes pass with it. **Not taken:** it makes a device take fewer revocations to save airtime only, in code that has bred many bugs, and nobody could check it before the release. Check first a guardian below a revoked key who revokes keys elsewhere, since the two sides then group differently |
| Let the lab allow 1,024 | Not done. The lab's bound is the design's, so it may raise this alarm again |

## Fix

The first option was built again. Only a second round is held to the count, so the first, on which limit D rests, takes all that it took. What the second leaves has come or fallen during the meeting, and the next one brings it.
The count goes by the signer's chain, so a thief elsewhere cannot use it up. A guardian below a revoked key shares that key's 512 in a second round, also for keys elsewhere.
A new device's early round does not count, since it may be spent before the signers have crossed. Its one briefing can thus still bring twice the bound.

`a_second_round_does_not_renew_that_bound` has lost its mark. Without the fix the device takes 768.

The early round has the marked test `nor_does_the_end_of_a_new_devices_early_round`, in which it takes 768 too.
