# Bug 180: one flipped bit let a device answer from a roster that it knew to be old

Status: fixed

**Found by:** an independent tester.

## How it showed

A tablet declined the roster that dropped a member, and its allowance was then raised. It refused as `fact_awaited`, rightly. After one flipped bit in `store/awaited`, or a wipe, it met a witness that had not heard, and answered from the older roster.

## Cause

The [list of awaited facts](bug-16-no-room.md) was one file, in the store's folder.

## Fix

It is written beside the second copy too, with the network's id, and a start joins the two. An entry that only the second has waits a whole period again.

## Test

`DeclinedRoster` in `processes/never_forgotten/test_two_faults.py`. Both cases fail without the fix, and the control passes.

## What it cost

One more small write when the list changes. A wiped device now goes on refusing for up to a period. If both files are lost, the device is behind until it meets a holder.

## The independent check

Real programs still refused as `fact_awaited` after the loss of the second copy, of each list or folder in turn with a start between, and after a provision from a device that had not heard.
