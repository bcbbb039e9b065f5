# Bug 89: the log could run past its last position

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, among the limits that the documents admitted.

## How it showed

Each compaction moves the log up by its own size and 256 MB, and positions end at 2^39. A compaction could use up the last of them, or failed as if the disk were full. A commit beyond them was acknowledged, although a start refuses such a head.

## Cause

Only the compaction checked the limit, and only as it wrote.

## Fix

A compaction is refused unless it leaves 2^36 positions, 64 GB, for commits. A commit is refused within a megabyte of the end. Both give the true reason and the cure: a new store, provisioned from a snapshot as from outside, begins at zero.

## Test

`library/store/faults/last_positions.rs`, which also tries the cure. Both tests were seen to fail without the fix.

## What it cost

A store of 1 GB takes about 360 compactions before it needs that cure. The error is one of the disk, so its text begins with "the disk failed". We did not number the log anew: recovery from a crash rests on positions that only rise.

An independent check read it and ran its tests, and found no fault. It made no attack of its own.
