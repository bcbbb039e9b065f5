# Bug 556: a granted key is not named after five further requests

Status: ended by [one secret](../decisions/one-secret.md)

**Found by:** rerunning the cases of an independent check after the fix of [bug 550](bug-550-a-newcomers-first-key-is-not-named.md).

**Open.** A fix was tried and undone.

## How it showed

A tablet's request was granted. Before it had heard so it made five more, of which only the last was granted. It was stolen, and the root revoked the last key. The first stayed trusted and was not named, and its secret was still on the tablet.

## Cause

A request has room for four earlier keys beside the one that vouches, as [bug 290](bug-290-a-revoked-sponsors-word-is-not-read.md) admits. The device erases a further one only once it has heard of its enrollment.

## What was tried

`join` and `rescue` erased each unused key that the request had no room for. The key itself stayed trusted and unnamed, and a store that had not caught up kept the secret all the same. An independent check then found that [the key in use could be erased after a restore](bug-651-an-erased-key-comes-back.md), and that [the granted key no longer revoked itself](bug-653-an-erased-key-never-ends.md). That was worse.

The device cannot know which request was granted, so any choice of four leaves this hole, and more room only moves it. It could sign the revocation and write `ended-KEY` before it erases.

## Test

`test_a_granted_request_before_more_void_…` in `test_earlier_keys.py` is expected to fail.

## How it ended

The trail names eight keys, and `join` asks before one drops out. None of their secrets is kept: see [one secret](../decisions/one-secret.md).
