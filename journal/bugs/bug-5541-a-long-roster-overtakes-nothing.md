# Bug 5541: a removal by a long roster overtakes no backlog

Status: fixed

**Found by** an independent check of [bug 5320](bug-5320-a-backlog-of-few-long-facts.md), in one run of `checker/dialing.py` in which each removal also added 200 new keys. **Open.** The hub denied the removed member after up to 27 s and the gates after up to 80 s, against 3 and 44 s without those keys.

**Cause.** The outbox drops a named item that takes over 2 KB on the link, and leaves it to the search. Otherwise a thief's latest rosters could take a whole meeting.

No fix was tried. The marked test is `so_does_one_that_is_long_itself`.

## The fix

[News overtakes in one queue](../decisions/news-overtakes.md): news takes its signer's share of the link, and no longer the own teams' half. So a thief's long rosters displace only its own subtree, and the limit of 2 KB is gone. The marked test has lost its mark.
