# Bug 290: once the sponsor was revoked, a device's earlier key was not even named

Status: fixed

**Found by:** an independent check of the fix of [bug 28](bug-28-a-revoked-tablet-holds-a-trusted-key.md).

## How it showed

A tablet moved to a new sponsor, and both were stolen. The root revoked the sponsor, and then the tablet. It held the sponsor's fact about the old key, but left that key trusted and said nothing. In the other order it was revoked.

## Cause

The search read only live facts.

## Fix

It reads those that are cut off too. That gives a revoked sponsor no new power, since only the old key's own signature makes the fact count.

## Test

`test_one_whose_sponsor_was_revoked_first` in `processes/nothing_unasked/test_earlier_keys.py`. It failed before.

## What it cost

Nothing. A compaction still drops that fact, with the new key's enrollment, and it still reaches no device that has revoked the sponsor first.

## An independent check

With the real programs, a tablet made three requests, and its last sponsor was revoked first. `revoke` ended both keys that the tablet had used. It did not name the key of the void request, which another admin had enrolled, and which stayed trusted: only the revoked sponsor had been told of that one.

## The keys of void requests

Those keys had signed nothing about the new one, and their revocations were sealed to the sponsor. Now up to four sign for the new key in the request, as the old key does, and the sponsor's fact carries those signatures too. So whoever revokes the new key ends them or names them, and a stolen sponsor can still name no key that has not signed.
They give the sponsor no right, so a request has them also if the device does not know its sponsor. `enroll-all` now signs that fact too.

`test_a_void_request_that_only_a_revoked_sponsor_was_told_of` failed before, and is unchanged. Three tests beside it have four void requests, an unknown sponsor, and a newcomer in a batch. `nor_as_a_further_one_…` in `library/device/retiring.rs` has a forged signature and the bound.

It costs 97 bytes in the request and in the fact for each such key. The longest request still fits a QR code. Keys beyond the latest four are not named, nor any if the device or the sponsor runs an earlier release, or the device is an app.
