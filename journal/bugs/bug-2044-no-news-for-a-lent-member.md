# Bug 2044: with `news_within`, a partial device named cures that could not work

Status: fixed

**Found by** an independent check of partial devices. **Fixed.**

## How it showed

A member from another region was refused as `no_recent_news`, also after a meeting with its coordinator, and with her bulletin in the request.

## Cause

A partial store keeps only the bulletins from above and within its scopes, and `dated` did not look at that.

## Fix

It refuses as `not_kept`, whose cures work. A root's bulletin still gives a yes. Counting a carried bulletin without storing it would give more, but is a new way to a yes.

## Test

`Bulletins` in `test_lacking_facts.py`.

## What it cost

Nothing: the same questions are refused.
