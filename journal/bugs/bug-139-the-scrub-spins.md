# Bug 139: a failing job kept the store from being read for damage, and the daemon spun

Status: fixed

**Found by:** an independent tester of the core.

## How it showed

Ten minutes after its start, a daemon on a full disk took a whole core.

## Cause

[The reading](bug-87-damage-that-is-never-read.md) came last in `maintain`, which returned at the first job that failed. So it stayed due, and the daemon called again at once.

## Fix

It is done whether or not another job has failed.

## Test

`a_job_that_keeps_failing_does_not_keep_it_from_looking` in `library/store/faults/unread.rs`. It fails without the fix. The case with a real daemon takes eleven minutes, and is not in the suite.

## What it cost

Nothing.

## The independent check

By reading only, and it found nothing.
