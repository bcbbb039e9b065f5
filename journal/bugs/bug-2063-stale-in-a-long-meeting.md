# Bug 2063: two devices go stale in the middle of a working meeting

Status: fixed

**Found by** an independent check of meetings. **Fixed.**

With `stale_after` at 20 s and a flood that took longer to cross, both sides refused everything. An agreement has the date of its meeting's start, and no other meeting began.

A dialed meeting is now begun anew after `meet_every`, which is at most a quarter of `stale_after`, and the longest wait counts from a try's start. The check's script has none of 90 questions refused. It costs a handshake in each `meet_every` of a backlog. A caller's meeting is renewed by the caller's settings, so two devices of which only one dials need like values.

Tests: `transport/schedule/tests/histories`, and `test_long_meetings.py`. See [the rule for dialing](../decisions/news-within-a-bound.md).
