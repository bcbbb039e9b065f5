# Bug 550: a newcomer's first key is neither ended nor named

Status: fixed

**Found by:** an independent check of the fix of [bug 290](bug-290-a-revoked-sponsors-word-is-not-read.md).

## How it showed

A new tablet answered one admin's invitation, and she enrolled that key. Before it had heard so, its daemon was started, and it then answered another admin's, who enrolled the new key. It was stolen, and the root revoked the new key. `revoke` named no other. The first key stayed trusted, and its secret was still on the tablet.
`status` or a refused `meet` in place of the daemon did the same. So did a request in between that was never granted. No sponsor has to be revoked. Both happened before that fix too.

## Cause

Those commands make a store, so `join` goes by `change_key`. That calls `entrust_others` only if an enrolled key vouches, and a newcomer has none.
With no store, `first_request` tells only of the last request's key. If that was not granted, no sponsor's fact leads further back.

## Fix

Every request with a fresh key names the keys that are put aside, with a store or without, and whether or not one vouches.

## Test

`test_a_newcomer_whose_daemon_ran_…`, `…_whose_second_request_of_three_…` and `…_with_a_store_…` in `test_earlier_keys.py` failed before.

## What it cost

97 bytes in a request for each such key. As for any device, only the latest four are named.
