# Bug 556: a granted key is not named after five further requests

**Found by:** rerunning the cases of an independent check after the fix of [bug 550](bug-550-a-newcomers-first-key-is-not-named.md).

**Open**, and narrowed: in the case that showed it, the secret is no longer on the tablet.

## How it showed

A tablet's request was granted. Before it had heard so it made five more, of which only the last was granted. It was stolen, and the root revoked the last key. The first stayed trusted and was not named, and its secret was still on the tablet.

## Cause

A request has room for four earlier keys beside the one that vouches, as [bug 290](bug-290-a-revoked-sponsors-word-is-not-read.md) admits. The device erases a further one only once it has heard of its enrollment.

## Fix

`join` and `rescue` erase each unused key that the request has no room for. A thief then finds only keys that a revoker is told of.

## What is left

The key itself stays trusted and unnamed, which matters if a backup has its secret. The device cannot know which request was granted, so any choice of four leaves this hole, and more room changes the format and only moves it. A store that has not caught up cannot tell which keys are unused, so it keeps them all. To refuse there would stop for good a device that needs a granted request to catch up.

## Test

`test_no_secret_is_kept…` in `test_earlier_keys.py`. The two `test_a_granted_request_before_more_void_…` are expected to fail.

## What it cost

An erased key cannot revoke itself when the device hears later that it was enrolled. Its sponsor has to revoke it.
