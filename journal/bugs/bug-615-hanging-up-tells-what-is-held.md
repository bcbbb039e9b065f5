# Bug 615: by hanging up, a device told an outsider that it holds an enrollment

Status: fixed

**Found by:** an independent check of the fix of [bug 497](bug-497-strangers-without-the-secret.md), which let outsiders get that far.

## How it showed

An outsider announced a packed revocation that named an enrollment, and a revoker nine steps above it. A device that held the enrollment hung up. Another went on.

## Cause

The limit on the steps was checked only after the enrollment had been found. So were those on cosignatures and on a roster's members.

## Fix

All three are checked before anything is looked up (`is_over_a_limit`).

## Test

`the_limits_of_a_packed_fact_hold_also_if_…` in `thieves/bounded_floods/limits.rs`.

## What it cost

Nothing: no honest peer exceeds those limits.
