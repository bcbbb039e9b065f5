# Bug 285: a meeting that the device's own disk had cut was only to be tried again

Status: fixed

**Found by:** an independent check of the fix of [bug 201](bug-201-a-removed-working-directory.md).

## How it showed

A tablet's disk took no writes. Each `meetsync meet` was cut, and advised to meet again, which could not help. By reading, a cut before the peer had proved its key was put down to the peer, even if the device's own disk or memory was the cause.

## Cause

The advice went by the outcome alone, and not by the report's `fault`.

## Fix

It goes by the fault first. A meeting that ran to its end and could not be recorded is bug 222.

## Test

`test_a_meeting_that_the_devices_own_disk_has_cut_…` in `test_true_reasons.py` failed before. The advice for a limit has no test.

## What it cost

Nothing.

## An independent check

It read the change and ran its test, and found nothing. It made no attack of its own.
