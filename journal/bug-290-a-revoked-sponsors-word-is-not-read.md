# Bug 290: once the sponsor was revoked, a device's earlier key was not even named

**Found by:** an independent check of the fix of [bug 28](bug-28-a-revoked-tablet-holds-a-trusted-key.md).

## How it showed

A tablet moved to a new sponsor, and both were stolen. The root revoked the sponsor, and then the tablet. It held the sponsor's fact about the old key, but left that key trusted and said nothing. In the other order it was revoked.

## Cause

The search read only live facts.

## Fix

It reads those that are cut off too. That gives a revoked sponsor no new power, since only the old key's own signature makes the fact count.

## Test

`test_one_whose_sponsor_was_revoked_first` in `processes/test_earlier_keys.py`. It failed before.

## What it cost

Nothing. A compaction still drops that fact, with the new key's enrollment, and it still reaches no device that has revoked the sponsor first.

## An independent check

With the real programs, a tablet made three requests, and its last sponsor was revoked first. `revoke` ended both keys that the tablet had used. It did not name the key of the void request, which another admin had enrolled, and which stayed trusted: only the revoked sponsor had been told of that one.
That is still open. `test_a_void_request_that_only_a_revoked_sponsor_was_told_of` shows it, and is marked as expected to fail. Its control, with that sponsor trusted, passes.
