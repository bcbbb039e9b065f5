# Bug 224: a snapshot of the same machine began no wait for a second word

Status: fixed

**Found by:** an independent tester of the operator's tools.

## How it showed

A tablet took a snapshot, stored its admin's revocation, and lost both copies. After `provision --same-machine` it said yes for the admin's thief. Without the option it refused.

## Cause

The signer was noted only for a snapshot from outside. But where it was verified says nothing of its age.

## Fix

The exception is gone.

## Test

`processes/never_stale/test_own_past.py`: `test_its_own_snapshot_on_the_same_machine` failed without the fix.
The simulator's `provided_by` had the same exception, and now allows the wait after either kind. An independent check read both, and found that this follows the rule.

## What it cost

Devices that are laid out from one snapshot on one machine refuse about its signer's chain, like any others, until they have a second word or are declared current.
