# Bug 153: failed syncs and a restart left a mark for one revocation

Status: fixed

**Found by:** an independent tester of the store's faults.

## How it showed

A daemon's syncs failed while it was handed one revocation, and it was restarted. It stored the revocation, but stayed partly stale. After `compact` it refused every question, and said that too many revocations had come.

## Cause

When a slot and a bare key cannot be written, the mark in the file stands in for them. It named only their subtrees, so a start took it for an overflow, which only the operator's word ends.

## Fix

The mark now names those keys, if they fit its slot. A start makes bare keys of them, so each refusal ends when its revocation is stored.

## Test

`thieves/spare_syncs.rs`, whose first test was seen to fail without the fix. The tester's case, with real daemons and injected errors, passes too. An independent check broke the fix in a second run: see [bug 167](bug-167-named-keys-were-forgotten.md).

## What it cost

The spare's unreleased format has one more field.

**Left:** a slot has room for about 35 keys. If more are unwritten at a restart, their subtrees are marked as before, even if their writes did land. The refusal's reason and its cure then hold.
