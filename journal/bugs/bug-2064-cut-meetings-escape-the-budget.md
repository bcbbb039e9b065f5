# Bug 2064: a full disk takes a device out of the radio's budget

Status: fixed

**Found by** an independent check of meetings. **Fixed.**

A phone with a full disk dialed 13 times in 55 s, and showed every peer as unreachable. Its meetings ran to their end but were reported as cut, and any cut made the next try free.

`Ending` now tells such a meeting from a broken one, and only three broken ones in a row earn a free try. The check's script counts no call. The cost: on a link that drops every meeting within 16 KiB (see bug 2302), a backlog goes at the pace of routine tries once the 16 that are saved up are spent.

Test: `transport/schedule/tests/histories`. See [the rule for dialing](../decisions/news-within-a-bound.md).
