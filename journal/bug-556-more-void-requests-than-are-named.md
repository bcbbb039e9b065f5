# Bug 556: a granted key is not named after five further requests

**Found by:** rerunning the cases of an independent check after the fix of [bug 550](bug-550-a-newcomers-first-key-is-not-named.md).

**Open.** No fix was tried, for lack of time.

## How it showed

A tablet's request was granted. Before it had heard so it made five more, of which only the last was granted. It was stolen, and the root revoked the last key. The first stayed trusted and was not named, and its secret was still on the tablet.

## Cause

A request has room for four earlier keys beside the one that vouches, as [bug 290](bug-290-a-revoked-sponsors-word-is-not-read.md) admits. The device erases a further one only once it has heard of its enrollment.

## What could be tried

`join` could erase each unused key that its request has no room for. But a store that has not caught up cannot tell which keys are unused, so there it would have to refuse.

## Test

`test_a_granted_request_before_more_void_…` in `test_earlier_keys.py` is expected to fail.
