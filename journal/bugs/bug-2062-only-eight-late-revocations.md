# Bug 2062: of revocations that arrive together during a meeting, only eight cross

Status: fixed

**Found by** an independent check of meetings. **Partly fixed.**

A depot imported 12 revocations while it sent a backlog. The phone said yes for four of them until the backlog had crossed. `LateFacts::take_due` moved its cursor to the log's end, and sent only the last eight, or none if the link was busy.

They are now queued, and eight more go each time that the last are acknowledged. A mere cursor was rejected: a thief's revocations would then all go out of turn, unpacked, and ahead of later honest ones. So subtrees take turns in the queue, which holds `Caps::late_facts`, 128. Any beyond that cross in the next meeting, which [the rule for dialing](../decisions/news-within-a-bound.md) begins. So in a meeting that was begun by hand or by 0.2.0, those beyond 128 still wait: 22 of 150 in a later check, which is the marked test `also_if_they_are_more_than_the_cap_on_late_facts`. Reading on from the log would end that, but would give a thief's junk a share of the link for as long as it lasts.

Test: `revocations_that_come_together_all_overtake_a_backlog_even_among_a_thiefs`. It costs up to 120 more unpacked revocations for each burst of a thief's.

## The rest

[News overtakes in one queue](../decisions/news-overtakes.md): such revocations go packed into the fair queue, and the list of 128 is gone. The objection above, that a thief's junk would then have a share of the link, is accepted: it is its own subtree's share, which its other facts would take as well. Beyond 8,192 in the queue, the busiest subtree's are named instead. The marked test has lost its mark.
