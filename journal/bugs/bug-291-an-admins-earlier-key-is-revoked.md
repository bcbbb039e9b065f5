# Bug 291: `revoke` ended an earlier key that its sponsor knew as an admin's

Status: fixed

**Found by:** an independent check of the fix of [bug 28](bug-28-a-revoked-tablet-holds-a-trusted-key.md).

## How it showed

A tablet was promoted with `--keep-key`, and its promoter was revoked before the tablet's first admin had heard of that. The tablet ran `d65c0dc`, and moved to a deputy who knew of the promotion.
The first admin revoked the new key, and `revoke` ended the old one too. No handover could then bring its team back. With a tablet of this release that knew of its promotion, the key was only named.

## Cause

The fact of kind 8 had only the device's own word on whether the key was an admin's. An earlier release says nothing, and a promotion that is cut off does not travel.

## Fix

The sponsor adds what it knows itself.

## Test

`test_one_that_only_the_sponsor_knows_as_an_admins_…` in `processes/nothing_unasked/test_earlier_keys.py`, with a tablet that has not heard of its promotion. It failed before.

## What it cost

Nothing. If neither the device, nor its sponsor at the time, nor the revoker knows of the promotion, the key is still ended, after the question that names it.

## An independent check

It read the change and ran its test, and found nothing. It made no attack of its own.
