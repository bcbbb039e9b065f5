# Bug 155: a revocation through the sponsor's own API left the earlier key

Status: fixed

**Found by:** an independent check of [the sponsor's ending of earlier keys](bug-28-a-revoked-tablet-holds-a-trusted-key.md#revoked-elsewhere).

## How it showed

An app revoked a moved tablet with `POST /v1/revocations`, at its sponsor. After three complete meetings the old key was still trusted, though the API's guide says that it is ended unasked.

## Cause

The daemon looked only at a start, when facts came from others, or if it had put that off.

## Fix

It also looks after it has revoked a key, and after every meeting. That is meant to cover a revocation that the disk takes later too, which has no test.

## Test

`test_one_whose_new_key_an_app_revokes_…` in `processes/nothing_unasked/test_earlier_keys.py`, which failed before.

## What it cost

A look at each kept request after a meeting that brought nothing.

## The independent check

Real daemons ended the old key when the sponsor was full, was wiped, was killed before it could, or was meeting meanwhile. One unreadable request broke it: [bug 200](bug-200-one-unreadable-request.md).

Two limits were seen. A stale sponsor waits for a meeting, so a bundle that is made before that lacks the old key and does not say so; `revoke` does not wait. And a sponsor that hears of its own revocation in the same meeting ends nothing, as a lost one in bug 28.
