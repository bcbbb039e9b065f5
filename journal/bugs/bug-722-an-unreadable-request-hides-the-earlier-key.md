# Bug 722: with an unreadable request, `revoke` names no earlier key

Status: fixed

**Found by:** reading what [bug 200](bug-200-one-unreadable-request.md) cost.

## How it showed

A sponsor could not read `before-KEY`. `revoke KEY --json` there gave `earlier_keys: []`, and only a warning said that it could not look.

## Cause

The search ended at the request, before it came to the sponsor's signed word, which names the same keys.

## Fix

It falls back on that word, as any other device does. So the earlier key is named, and revoked if this device is above it.

## Test

`test_an_unreadable_request_does_not_hide…` in `test_earlier_keys.py`. It failed before.

## What it cost

Nothing. An entrusted revocation cannot be used until the file can be read. If an earlier release enrolled the key there is no word, and still only the warning. Both are [bug 727](bug-727-an-unreadable-request-ends-no-earlier-key.md).
