# Bug 297: an answer lapses when the peer's disk is full

Status: fixed

**Found by:** an independent check, in simulator seed 351001913, one of 8,000.

## How it showed

`Lapse`: a device answered while a meeting was open, heard that its peer's disk had declined a fact, and then refused the same question as `not_agreed`. The answer was the denial of an unknown key. It was first taken for a yes.

## Cause

The judge was right: nothing that a peer merely says may make a device refuse (promise 5, point 4).
The meeting had agreed on every span, and no orphan differed. It had also released a pending fact, which went out with the last agreement, and which the peer had no room for.
A meeting with a full disk is not exhaustive, so its next agreement was not whole. That had the same spans, and so replaced the whole one.

## Fix

An agreement that is not whole replaces no whole one (`device/agreements.rs`). That was the rule between two meetings, and now holds within one too.
A witness can still take back a subtree, and a subtree that is full here still ends the agreement there: both act on all that the meeting has recorded. A disk that is full here refuses as `no_room`.

## Test

`the_denial_of_an_unknown_key_outlasts_the_peers_full_disk` in the simulator's `found/disks.rs` is the seed's story as a script, and failed in the same words. The seed passes, unchanged. `a_meeting_stays_whole_…` in `agreements.rs` has the rule.

## What it cost

Such a meeting takes two of the 64 places for agreements. It is still reported as cut, since the peer lacks a fact.
