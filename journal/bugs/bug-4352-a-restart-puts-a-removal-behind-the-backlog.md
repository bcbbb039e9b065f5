# Bug 4352: after a restart, every roster waits behind a backlog

**Found by** [an independent check](../store-fixes-checked.md). **Open.** Release 0.2.0 has the same wait with no restart.

A carrier held 5,800 rosters that a gate lacked, got a removal, and was restarted. At 100 kbit/s the gate denied the member only after 53 to 55 s, against 4.5 to 5.1 s without the restart. Each was run three times.

The fix of [bug 3273](bug-3273-a-removal-waits-behind-a-backlog.md) keeps the latest items in memory, and a start finds those again that it replays. But since [bug 371](bug-371-an-answer-before-the-remnants.md#every-roster-is-flushed) every roster is flushed at once. So no roster is replayed, nor any news that came before one. An app that is ended between its meetings gains little from that fix.

`the_latest_rosters_overtake_a_backlog_after_a_restart` is marked. Its control is killed before the flush, and passes.

**No fix was built.** Each flush could write those addresses to a new last field of the manifest. Neither fix should be undone, since the wait is no longer than it was before both.
