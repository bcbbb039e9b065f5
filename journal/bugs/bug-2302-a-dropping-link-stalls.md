# Bug 2302: a transfer stalls on a link that drops every call

Status: fixed

**Found by** an independent check of [the rule for dialing](../decisions/news-within-a-bound.md). **Fixed.**

The fix of bug 2064 bred it. Calls dropped after 40 KB. After 21 the daemon dialed once in 100 s, although each had carried facts.

A broken meeting that has moved eight facts and 16 KiB now renews the free retries. One junk fact still buys nothing. The check's transfer takes 66 s, as on 0.2.0.

Test: `a_link_that_drops_every_meeting_is_dialed_again_at_once_only_while_much_crosses`.
