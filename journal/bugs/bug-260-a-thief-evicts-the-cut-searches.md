# Bug 260: a thief with 64 keys pushed out every search that had been cut

Status: fixed

**Found by:** an independent check, by reading.

## How it showed

Only in a unit test. A leader remembers where its search with a peer was cut, so that short meetings get somewhere. After cut meetings with 64 of a thief's keys, an honest peer's search began anew.

## Cause

The list kept the latest 64 peers, whoever they were.

## Fix

The places are shared down the tree (`leader/resuming.rs`): the oldest search of the busiest subtree makes room. One that is a day old may go instead, or peers that never come back would leave a busy team only one or two places.

## Test

`a_thiefs_many_keys_push_out_no_other_teams_search` and `peers_that_never_come_back_…` in that file. No meeting was staged.

## What it cost

Nothing that was measured. The places of the surveys are still kept for the latest 64 peers; a survey that has lost its place begins at a random one.

## The independent check

The first test fails if the oldest search goes, as before the fix, and the second if a search is never outdated. By reading it found no fault. It staged no meeting.
