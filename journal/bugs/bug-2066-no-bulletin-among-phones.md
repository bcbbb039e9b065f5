# Bug 2066: after a boot, a coordinator among partial phones signed no bulletin

Status: fixed

**Found by** an independent check of meetings. **Fixed.**

## How it showed

Twelve periods later, a depot with `news_within` refused the whole region.

## Cause

The signer waited for an exhaustive meeting with a second witness, and none with a device that keeps less is.

## Fix

A partial witness counts once all admins and devices, and their revocations, are agreed with it. A bulletin lists nothing else.

## Test

`test_partial_phones_are_second_witnesses_too` in `test_rebooted_coordinator.py`.

## What it cost

Nothing.
