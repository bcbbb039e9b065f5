# Bug 75: the history checker said that events were skipped

Status: fixed

**Found by:** the history checker, in an independent check.

## How it showed

[At `4874793`](../checks/earlier-promise-checks.md), the history checker's `full` and `mixed` runs broke "no event is skipped" six times in about 450,000 requests. Those records are gone. Four new ones, at `c86000c`, had five such alarms in 527,000 requests, of the same two shapes.

## Cause

The judge was wrong, in all five. Since [bug 9](bug-09-a-notice-that-waits.md), the revocation in a notice is an event where the notice began to wait, and the notice is an arrival where it took effect. Both records stay in the log.
The judge allowed for that only in a run in which the notice might still be waiting, and forgot it at the next start.

- One stream went on from a cursor between the two records, and so rightly did not tell of the key. The device had acknowledged that notice as pending in the run before.
- Four began at 0, and ended before the second record. The judge took them to have got that far. Each of those notices had lost its place among the arrivals in a repair, after a file of the log was deleted, and had come back later.

One real daemon, given a notice, two rosters, the notice's `via` and a restart, does just that: the stream from 0 tells of the key first, and one from between the rosters does not.

## Fix

`checker/judge/feeds.py` remembers that a notice may have waited, until the store is emptied.

## Test

`checker/tests/test_events.py`. Both of its honest stories raised their alarms with the old judge. The record with the five alarms now has none of them.

## Tests that were replaced

| `feeds.py` now allows | it still refuses |
| --- | --- |
| The early event, and its absence after a later cursor, for a notice that waited in an earlier run | Either of those for a notice that never waited, or after a wipe. It also demands more: a stream from 0 must tell of the key even if its notice waited |
| No event for a roster that a waiting notice cuts off, and that notice's revocation in an export | Both, if no such notice can be waiting |

## What it cost

Nothing in the library. The judge does not know where a pending record lies, so from any other cursor it demands no event for such a notice. `library/store/notices.rs` holds that.

## The independent check

The change was read, and its histories were run. It is as strict, but for notices that may have a pending record in that log. It also remembers those after a compaction or a restore, which may have dropped the record. That is wider than needed, for those notices only, and was left.
