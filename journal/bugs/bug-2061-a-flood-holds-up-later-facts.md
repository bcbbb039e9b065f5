# Bug 2061: a flood holds up what is signed while it crosses

Status: fixed

**Found by** an independent check of meetings. **Fixed.**

An admin removed a member while a distant thief's 8 MB crossed to a gate at 1,000 kbit/s. The gate said yes 45 s later. A meeting never asks again about a span that is agreed, the schedule did not dial a peer during a try, and tries had no limit of time.

The schedule now hangs up and dials again, by [the rule for dialing](../decisions/news-within-a-bound.md). The check's script gives 2.5 s. It costs a handshake, and what was in flight, for each round during a long meeting.

Tests: `test_long_meetings.py`, which fails on 0.2.0, and `transport/schedule/tests/histories`.
