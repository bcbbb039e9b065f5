# Bug 5320: a removal waited behind a backlog of a few long facts

Status: fixed

**Found by** the first runs of `checker/dialing.py`. Behind 500 rosters of 200 members, on links of 60 KB/s, two gates allowed a removed member for 44 s.

A meeting named its latest items only once some span differed by more than 384 items. A few hundred long rosters are megabytes, and did not count as a backlog.
A meeting that has moved 64 KB now has a backlog too.

**Test.** `the_latest_roster_overtakes_a_backlog_of_a_few_long_ones`.

**Cost.** Such a meeting sends under 1 KB of names each way. No refusal.

**Partly fixed.** That test failed before, and passes. But `checker/dialing.py` still fails: the hub has the removal after 3 s, and the gates deny only after 43 s.

**Why, by an independent check.** "Latest" means latest to arrive. The removal overtakes the admin's backlog, whose rest then reaches the hub after it, at about six rosters a second. They have the removal's own chain, so sharing the places down the tree does not keep it among the 32 ([bug 3273](bug-3273-a-removal-waits-behind-a-backlog.md)). A meeting names its items only once, and the hub's next begins up to 7 s later.
In a second run the gates took 44, 26 and 8 s for three removals, as the admin's backlog ran out. With the whole backlog at the hub from the start, they took 5 s. Revocations took under 1 s. No fix was tried. The marked test is `so_it_does_again_from_a_hub_that_got_it_ahead_of_them`.
That check also found [bug 5541](bug-5541-a-long-roster-overtakes-nothing.md).

## The fix

[News overtakes in one queue](../decisions/news-overtakes.md): rosters that drop a member have a list of their own, ordered by date as well as by arrival, and what arrives during a meeting is named in it. The marked test has lost its mark. `checker/dialing.py` passes, and its gates deny within 1.4 s.
