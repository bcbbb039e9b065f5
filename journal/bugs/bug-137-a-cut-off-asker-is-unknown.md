# Bug 137: after a compaction, a guardian was not told that the asker is cut off

Status: fixed

**Found by:** an independent tester of the operator's tools.

## How it showed

A guardian compacted its store after a theft, as the guide advises. It then cosigned the petition of a fellow guardian whose admin was revoked, with no `--even-if`. That is [bug 37](bug-37-who-asks-a-guardian.md) again.

## Cause

The compaction dropped the asker's enrollment, and an unknown key could ask if it was one of the guardians. A device that hears of the revocation before that enrollment is in the same state.

## Fix

An unknown guardian may ask unremarked only while the device knows of no revocation at all.

## Test

`CutOffAsker` in `processes/nothing_unasked/test_guards.py`. It fails without the fix, and its control passes.

## What it cost

A guardian who lacks the asker's enrollment needs `--even-if unknown`, or a meeting first.

## The independent check

With real processes, it broke where the ward is unknown too: [bug 157](bug-157-an-unknown-asker-and-an-unknown-ward.md).
