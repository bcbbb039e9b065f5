# Bug 136: a new tablet whose first start failed counted as wiped

Status: fixed

**Found by:** an independent tester of the operator's tools.

## How it showed

The first start after `join` was killed, or found the disk full. The tablet then refused even about itself, however often it met its admin.

## Cause

`Device::join` made the store, and only then recorded that its key is fresh. Run again, it refused the half-made store, which `open` took for a wiped one.

## Fix

The store's first manifest says so. Until that is written, `join` takes what an earlier try has left for an empty folder.

## Test

`a_join_that_is_cut_short_at_any_point_leaves_a_new_device` in `meetings/converging/honest_teams.rs`, with a kill and a power loss at each step, and `FirstStart` in `processes/nothing_unasked/test_joining.py`. They fail without the fix.

## What it cost

Nothing.

## The independent check

Its tests were run with real processes. By reading, a device that has forgotten a revocation cannot pass for new this way: the folder must still have its mark `fresh`, and the log no fact.
