# Bug 2354: peers that answer late take the dialed meetings past max_meetings

Status: open (stall). If peers take over a second to answer a call, a device can have more dialed meetings at once than `max_meetings` allows.

**Found by** [an independent check of crowds](../checks/check-of-radio-and-crowds.md). **Open.** The fix of bug 2303 bred it, and names it as a cost.

With `max_meetings = 2` and 24 listed peers whose first bytes took 1.2 s, ten meetings ran at once. Release 0.2.0 ran two. `Turns::hold` gives up the turn after 1 s, and the meeting goes on without one. No answer is wrong, and there is still at most one try for each peer.

No fix was tried. Cutting such a meeting would starve every peer behind a satellite. Undoing the fix is worse: a near gate got a revocation in 7 to 10 s, and on 0.2.0 not in 45.

Marked test: `test_peers_that_answer_late_count_towards_max_meetings`.
