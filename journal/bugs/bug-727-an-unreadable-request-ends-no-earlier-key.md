# Bug 727: a sponsor that cannot read a kept request does not end the earlier key

Status: ended by [one secret](../decisions/one-secret.md)

**Found by:** reading what [bug 722](bug-722-an-unreadable-request-hides-the-earlier-key.md) cost.

**Open.**

## How it showed

A tablet moved to a sponsor who is not above its old key, and was stolen. That sponsor could not read `before-KEY`. `revoke` named the old key as not revoked, and it stayed trusted.

## Cause

The old key's revocation of itself is only in that file, and the sponsor has no right to sign another.

## Why it stays open

Once the file is lost, the sponsor has nothing to end that key with. A second copy would make that rarer, and was not built. The daemon tries the file again, so a passing fault mends itself.

If an earlier release enrolled the key, there is no word on its earlier keys either. Then nothing is left that names them, and `revoke` only warns that it could not look. That case has no test.

## Test

`test_a_sponsor_who_cannot_read_the_request…` in `test_earlier_keys.py` is expected to fail.

## How it ended

The sponsor keeps no request, and ends nothing by herself. The trail is a fact: see [one secret](../decisions/one-secret.md).
