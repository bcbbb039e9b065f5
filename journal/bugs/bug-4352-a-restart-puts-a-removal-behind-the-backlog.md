# Bug 4352: after a restart, every roster waits behind a backlog

Status: fixed

**Found by** [an independent check](../checks/store-fixes-checked.md). **Fixed.** Release 0.2.0 has the same wait with no restart.

A carrier held 5,800 rosters that a gate lacked, got a removal, and was restarted. At 100 kbit/s the gate denied the member only after 53 to 55 s, against 4.5 to 5.1 s without the restart. Each was run three times.

**Cause.** The fix of [bug 3273](bug-3273-a-removal-waits-behind-a-backlog.md) kept the latest items in memory, and a start found only those again that it replayed. But since [bug 371](bug-371-an-answer-before-the-remnants.md#every-roster-is-flushed) every roster is flushed at once. So no roster was replayed, nor any news that came before one.

**Fix.** Each flush writes their addresses to a last field of the manifest, which release 0.2.0 skips.

**Test.** `the_latest_rosters_overtake_a_backlog_after_a_restart`.

**Cost.** Up to 72 addresses, or about 10 KB, in each manifest. No read at a start, no byte in a meeting, and no refusal.

**Left.** What release 0.2.0 has flushed is no news after the upgrade. Nor is what a repair had indexed before it was interrupted.
