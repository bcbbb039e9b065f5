# Bug 161: the judge missed notices that waited between a repair and the next listing

Status: fixed

**Found by:** the `mixed` run of [the check at `bf463621`](../checks/earlier-promise-checks.md#bf463621).

## How it showed

"No event is skipped" was reported for 27 facts. A stream from 0 told of 16 notices that stand from the 27th to the 89th arrival, and of none of the facts between them.

## Cause

The judge was wrong, as in [bug 75](bug-75-events-that-seem-skipped.md). A file of the log was deleted, with the device's own enrollment, which is the `via` of those notices. So they waited where they lay, until the device had put its chain back.
The record bears that out: the stream told of them before the 16th arrival, and stopped at the 21st, and their `via` is the 25th. The judge looked for waiting notices only in the first listing after a repair, and by then they were in force again.

## Fix

`notices_whose_via_came_back` in `checker/judge/feeds.py`. After damage to a file of the log, a notice may have waited if its `via` now stands behind a fact that it stood before, or behind a new one.

## Test

`ViaThatCameBack` in `checker/tests/test_events.py`. Its honest story failed with the old judge. The record of that run no longer has the alarm.

## Tests that were replaced

| it now allows | it still refuses |
| --- | --- |
| For those notices, what bug 75 allows for any that waited: the early event, and its absence after a later cursor | The same with no damage, with damage to another file, or if the `via` has kept its place. A stream from 0 that leaves out the key, and any that leaves out a roster |

**An independent check found it as strict,** but for those notices. A repair keeps the order of what it does not lose, so a `via` that has moved was lost.
In three short real records, the excuse widened for 4 of 253 runs of a daemon. Only one record had streams in those runs. From them 55 events were left out, one at a time, and the old and the new judge reported the same 46.

## What it cost

Nothing in the library.

**Left, by reasoning:** a `via` that comes back to the very place that it had, or that no listing had shown, is not noticed. The alarm would then also need a stream that stops just there.
