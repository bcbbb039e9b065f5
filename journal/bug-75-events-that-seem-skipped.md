# Bug 75: the history checker says that events were skipped

**This is open, is not traced, and has no test yet.**

## How it showed

[At `4874793`](../results/promise-checks.md), the history checker's `full` and `mixed` runs broke "no event is skipped" six times in about 450,000 requests. Neither run did at `fe23e1f`, before [the fix of bug 9](bug-09-a-notice-that-waits.md).

## Cause

Not known. Since that fix, the revocation in a waiting notice is an event at once, while the notice arrives much later. In four of the alarms `checker/judge/feeds.py` took the stream to have reached that later place, and asked for all that lies between. Those are probably the judge's mistake.
Each of the other two is one fact that a stream from a later cursor did not tell of. They may be a revocation that was told before that cursor, while its notice waited. Or the library may skip an event, which an app would see as a missed revocation.

## Fix

None. The judge was not changed.

## Test

None in the test command. `scripts/check-promises PROGRAM OLD OUT full mixed` showed it.

## What it cost

Nothing yet.
