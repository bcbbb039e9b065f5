# Bug 2067: a stolen admin keeps a phone from dialing its depot

Status: fixed

**Found by** an independent check of meetings. **Fixed.**

16 devices of a thief trickled junk to a phone, which then never asked its listed depot for the thief's revocation. Listed and found peers shared 16 places, and no try had a limit of time.

Listed peers now need no place, and found ones may hold only three quarters of `max_meetings`. The check's script gives 0.3 s. The cost: a depot dials 48 found peers at once at most.

Tests: `transport/schedule/tests/histories`, and `test_it_makes_way_if_it_holds_the_only_place`. See [the rule for dialing](../decisions/news-within-a-bound.md).
