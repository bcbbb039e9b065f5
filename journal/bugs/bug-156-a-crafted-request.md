# Bug 156: a crafted request made its sponsor sign without limit, or kept earlier keys alive

Status: fixed

**Found by:** an independent check of the fix of [bug 117](bug-117-the-key-of-an-earlier-request.md).

## How it showed

The maker of a request changed it, was enrolled, and was later revoked.

1. It had sealed the revocations of made-up keys into it. The sponsor signed a notice for each, which uses up her [share of those that travel](bug-13-revocations-left-behind.md).
2. It had padded it to a megabyte. The sponsor kept it and could not read it again, so `revoke` left the old key trusted.
3. By reading only: a sealed revocation with a proof that the store refuses would fail at every try.

The last two would also have stopped the unasked ending for other devices, since that returns at the first error.

## Cause

Only the device that makes a request kept to the bounds.

## Fix

The sponsor takes one old key and four others, each with the proof of a key that revokes itself. A sealed part of over 4 KB is dropped when the request is read.

## Test

`a_request_cannot_have_its_sponsor_sign_…` and `nor_be_too_long_to_read_again` in `cli/fresh_keys.rs` failed before. `only_a_revocation_that_no_store_refuses_…` in `ticket/succession.rs` has the third case.

## What it cost

Nothing. The maker of a request can always leave its old key out of it.

## The independent check

No further request was crafted. Reading found no other way to pad one. The stop at the first error was still there: [bug 200](bug-200-one-unreadable-request.md).
