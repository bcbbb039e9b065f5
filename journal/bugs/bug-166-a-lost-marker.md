# Bug 166: one lost file left acknowledged facts pending for good

Status: fixed

**Found by:** an independent check of the fix of bug 57.

## How it showed

A daemon was stopped halfway through a release of pending facts, and its file `releasing` was lost. After the start it denied about a quarter of the keys whose enrollments it had acknowledged, and noticed nothing.

## Cause

Only that file told a start to look for overdue facts, unless the store had once been repaired or compacted. Even then, the note `released` of an earlier release could say that there were none.

## Fix

A start looks for them in any store that has ever had a pending fact. That note is removed before a release begins.

## Test

`the_rest_comes_although_the_marker_is_lost`, in `processes/nothing_lost/test_releasing.py` and, with the note, in `library/store/faults/lost_sponsors.rs`. Both were seen to fail without the fix.

An independent check added a second fault at that start, with real daemons. A disk that was down to its reserve did no harm. One that took no write did: [bug 205](bug-205-a-failed-release-without-its-marker.md).

## What it cost

Such a start reads the facts that were once pending, unless the note says that a long search has left nothing. Without its marker, a release is finished before the device starts.

The marker of an earlier release still misled the pass. Since the fix of that, [bug 206](bug-206-an-outdated-marker.md), both notes are checked against the log, and `released` is no longer removed.
