# Bug 52: two ground ids keep a roster out

Status: fixed

**Found by:** an independent tester of meetings.

## How it showed

A thief signed two facts whose ids fall in the same cells of a sketch, which took 11 s. The roster that drops the thief then did not cross in 100 short meetings.

## Cause

The cells of an id are the same in every meeting (`store/sums/sketch.rs`), so the pair jams every sketch that holds it. Each level of the tree then costs five round trips, and the next meeting began the same search again.

## Fix

The next meeting with that peer goes on where the search was cut ([bug 53](bug-53-an-honest-backlog.md) has the rule). So each meeting that the same device leads gets at least one step further, however many ids were ground.

A draft moved what could still be read from a jammed sketch. It was not taken: it made a saved flood miss its limit, and by reading, a thief could still grind an id that shares the roster's own cells.

## Test

The three in `meetings/converging/stalls/jammed_sketches.rs` pass unchanged. The roster crosses in 3, 3 and 5 meetings, against 1 with ordinary ids.

All three were seen to fail again when no cut search was remembered.

## What it cost

See bug 53. A jam still costs those meetings. They must be between the same two devices, with no restart of the one that listens; a longer meeting does it at once.

## The independent check

Its tests were run, also with the fix of [bug 190](bug-190-a-search-that-never-lets-go.md), since which the search has only every other meeting. The counts above are from before that.
By reading, the 64 places are not shared down the tree, so a thief that calls with 64 keys between two meetings makes the listener forget the search.
