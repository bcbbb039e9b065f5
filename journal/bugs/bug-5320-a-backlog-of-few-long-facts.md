# Bug 5320: a removal waited behind a backlog of a few long facts

**Found by** the first runs of `checker/dialing.py`. Behind 500 rosters of 200 members, on links of 60 KB/s, two gates allowed a removed member for 44 s.

A meeting named its latest items only once some span differed by more than 384 items. A few hundred long rosters are megabytes, and did not count as a backlog.
A meeting that has moved 64 KB now has a backlog too.

**Test.** `the_latest_roster_overtakes_a_backlog_of_a_few_long_ones`.

**Cost.** Such a meeting sends under 1 KB of names each way. No refusal.

**Partly fixed.** That test failed before, and passes. But `checker/dialing.py` still fails: the hub has the removal after 3 s, and the gates deny only after 43 s. That was not traced, and has no marked test.
By reading, the hub goes on receiving the same admin's backlog, which pushes her removal out of its 32 latest rosters ([bug 3273](bug-3273-a-removal-waits-behind-a-backlog.md)).
