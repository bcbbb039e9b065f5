# Bug 152: the revocation of a moved device's old key was left with one copy

Status: fixed

**Found by:** an independent check of the fixes of bugs 115 and 131.

## How it showed

A tablet moved with a welcome and was provisioned. If `store.revocations/` was lost before or after that, its old key was never revoked. Nor was it if both folders were lost in turn, with a start between.

## Cause

The two fixes were made side by side. One changed the form of the file `retiring`, and the other went on writing the old form into the new store, where nothing could read it. And a start did not replace a copy that was lost.

## Fix

One function writes the file. A start that finds a copy missing writes both.

## Test

Three tests of `ProvisionedWhileMoving` in `processes/nothing_unasked/test_earlier_keys.py`, which failed before.

## What it cost

Two small writes at such a start.

## The independent check

Real programs, with three more orders of lost folders, starts and a provision. The old key was revoked each time.
