# Bug 277: the judge called a true conflict made up, since nobody had read one of its rosters

Status: fixed

**Found by:** the independent check of the frozen promises, at `1673254b`.

## How it showed

The plain run reported "no event is skipped": a stream told of a conflict that the facts did not bear out. The device held both rosters, and its answers listed both.

## Cause

The judge was wrong. No client had read one of the two, so it knew that fact only by its id, and left it out.

## Fix

An unread fact that the device holds counts as a roster if a request that got no reply could have signed it, for that team and version (`unread.listings`). The run's record was not kept, so it was not judged again.

## Test

`UnreadRoster` in `checker/tests/test_unread.py`. Its honest story fails with the old judge.

## Tests that were replaced

| it now allows | it still refuses |
| --- | --- |
| A conflict with such a roster | The same if the device does not hold the fact, or the request was for another team or version, or for the same members |

## What it cost

Nothing in the library.

## An independent check

It read the change and ran the judge's tests. An unread fact counts once, only where it is held, and only for a request for that team and version. A request that names no version counts for any, since the record does not show which the device chose.
