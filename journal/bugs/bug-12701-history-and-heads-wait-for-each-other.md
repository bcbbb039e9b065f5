# Bug 12701: history and heads wait for each other

Status: fixed.

**Found by** a trace of [bug 11910](bug-11910-three-floods-cut-a-meeting.md) in virtual time. The leader asked one question at a time while the link was idle, and 300 honest facts took 96 round trips.

**Cause.** In a large backlog, history waited for the heads while any question was open. But if the last tier has no more than 4,096 items beside its largest part, heads wait until 128,000 bytes have crossed. By reading, an honest backlog of that size does it too.

**Fix.** History does not wait in that case. Those facts now take 15 round trips.

**Test.** `honest_facts_do_not_wait_for_heads_that_wait_for_three_floods`.

**Cost.** None that is known.
