# Bug 44: previews were false

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

A stale root that had never heard of a leaver's team called the handover complete, and the revocation harmless. "Costs nothing" was said though an admin would be left a plain device. A root was listed as having to sign again.

## Cause

The preview knew nothing of freshness, and asked of each key only whether it stays trusted. It blamed the signer of the roster in force for any change, even when a higher version came out of conflict.

## Fix

A preview has `stale`, unless the device has lately agreed with a witness on all that lies below the key, and `demoted`. With either, no handover is complete, and nothing is said to cost nothing. `handover status` then exits 3 if it would have said yes. The program and the console show both. Revoking still works when stale.

## Test

`library/answers/handover.rs::a_handover_is_not_complete…`, `library/device/handover.rs::a_device_that_has_met_nobody…`, and the `stale` and `sign_again` tests of `Handovers` in `processes/nothing_unasked/test_hurried_use.py`.

## What it cost

Two new fields. `handover status` needs a recent meeting before it says yes, and a flood below the leaver can keep it from that.

## The independent check

The reproductions fail with the program of `d65c0dc`, and pass now. "Complete" could still become false by a later edit: see [bug 27](bug-27-roster-edit-undoes-a-removal.md#the-independent-check).
