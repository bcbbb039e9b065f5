# Bug 34: after two handovers in a row, a device stopped following

## How it showed

An admin was handed from Dana to Omar, and from Omar to Nora. Omar was revoked first. Her device then copied nothing to Nora's chain, so Dana's revocation undid her removal of a member.

## Cause

A device knew a chain as handed over only by a consent under another live chain. The consent to Nora lay under Omar's.

## Fix

The device's own consent counts under any of its chains, cut off or not. It also publishes it again under the successor's chain, so that a compaction does not lose it.

## Test

`Handovers.test_two_leavers_are_revoked_in_the_other_order` in `processes/test_hurried_use.py`, and `a_device_goes_on_following…` in `library/device/handover.rs`, with and without a compaction.

## What it cost

One more small fact for each key that is handed over. What is left: a device that is compacted or wiped after Omar's revocation, and before it has once followed to Nora's chain, has lost the consent. `handover status` then goes on listing it, and `handover consent` on it mends that.
