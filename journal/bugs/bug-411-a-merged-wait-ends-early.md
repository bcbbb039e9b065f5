# Bug 411: a merged wait ends while a tablet below it is full

Status: fixed

**Found by:** an independent check of the fixes of bugs 350 to 354.

## How it showed

Only in the library; it was not tried on real daemons. A full team dropped a revocation below each of 70 tablets, and got a raise. Then another tablet filled up, and 20 more were dropped. A day later that tablet got a raise too, and all 20 keys got a yes at once. With 10 tablets in place of 70 none did.

## Cause

Over 64 notes are merged into one for the admin, which then stands for every sponsor below. Its time runs as soon as the admin has room. This is what the fix of bug 353 left.

## Fix

While the time of any wait for revocations runs, each subtree below it that has no room gets a wait of its own, for the same keys (`ingest/awaited.rs`). The wider one still ends, so a stolen tablet that stays full holds up no key beside its own. For the same reason, a wait whose time runs takes no new one in.

## What it cost

A search for full subtrees at each review, while such a wait runs. A tablet that is full waits longer even if nothing below it was missed.

## Test

`a_tablet_that_stays_full_…` in `meetings/same_facts/no_room/left_behind.rs` guards the other keys.

`a_merged_wait_lasts_…` in `meetings/same_facts/no_room/unnamed.rs`, which was an expected failure, and is otherwise unchanged.
