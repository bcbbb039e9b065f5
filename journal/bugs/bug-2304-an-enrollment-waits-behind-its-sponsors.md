# Bug 2304: a new enrollment waits behind its own sponsor's earlier ones

Status: fixed

**Found by** an independent check of [the rule for dialing](../decisions/news-within-a-bound.md). **Fixed.**

An admin enrolled four devices while 6,000 of her earlier enrollments crossed at 10 KB/s. None had crossed after 60 s, although the daemon had dialed again. Her roster and a subkey's revocation took 2.6 s. No answer is a wrong yes.

A meeting shared the link among subtrees, but nothing put one sponsor's newest enrollment first. [The fix of bug 3273](bug-3273-a-removal-waits-behind-a-backlog.md) moves the latest eight ahead, and has the cost and the bounds.

Test: `an_admins_latest_enrollments_overtake_her_earlier_ones`.
