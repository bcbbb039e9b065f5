# Bug 11910: beside three admins' floods, a meeting is cut before its honest facts have crossed

Status: open (stall). While about ten thieves flood with made-up devices or their revocations, honest facts can take three or four times their own airtime to cross. A short meeting can then be cut with a few of them missing. Revoke the stolen keys, and meet again.

**Found by** runs of the lab on release 0.3.0, twice in two runs. It also showed in one run of 0.2.0. No script was kept. **Mostly fixed.**

Three stolen admins signed rosters, made-up keys that enrolled further keys, and made-up revocations. Two devices differed in 1,323 honest facts, of about 240 KB. Their meeting of 8 s carried 955 KB, with 4,096 junk facts and 1,299 others.

**Cause.** It was staged in virtual time, where 300 honest facts beside ten floods did not cross in 20 s. History waited for heads that were not due, and regions that were not divided yet waited behind the floods that had been found. The lab's own runs were not repeated, so it is not known which cause they had.

**Fix.** [A flood's slices yield](../decisions/floods-yield.md) to the search for other subtrees. The slowest staged case now takes 1.8 s for 300 facts, and 4.7 s for 1,323.

**Tests.** Three in `meetings/bounded_floods/many_regions.rs` fail without the fix. The marked one is `nor_do_a_few_beside_ten_floods_of_revoked_devices`.

**Cost.** It adds no rule that refuses. An honest surge in one team crosses later beside a backlog, and answers that rest on it wait that much longer. The decision has the rest.
