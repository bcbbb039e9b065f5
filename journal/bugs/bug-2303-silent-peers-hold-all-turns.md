# Bug 2303: paused peers hold all turns for dialing

Status: fixed

**Found by** an independent check of [the rule for dialing](../decisions/news-within-a-bound.md). **Fixed.**

A paused process still accepts TCP, and each such try held a turn for 10 s. With `max_meetings = 2` and six paused peers a revocation waited 29 s, on 0.2.0 too. The fix of bug 2065 bred the case with default settings: 90 paused phones cost 10 s.

A meeting now gives up its turn if the peer has said nothing after 1 s. The check's scripts give 2 s and 1.1 s. The cost: peers that answer later than that can take the dialed meetings past `max_meetings`.

Test: `test_one_that_takes_the_call_and_says_nothing_holds_no_place`.
