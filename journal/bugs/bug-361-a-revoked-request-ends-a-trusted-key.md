# Bug 361: the revocation of a key that was never enrolled ended the trusted one

Status: fixed

**Found by:** an independent check of the fix of [bug 280](bug-280-an-old-key-outlives-a-fallen-new-one.md).

## How it showed

That fix brought it. An admin's tablet answered the invitation of a thief, who had been revoked elsewhere. The thief revoked the new key, and the tablet imported that. It erased its trusted key, from which its team hung, though it held no enrollment of the new one.

## Cause

"Revoked" was taken for "enrolled". But whoever makes an invitation can revoke the key that answers it.

## Fix

The device must hold an enrollment of its present key.

## Test

`FallenNewKey.test_one_that_is_revoked_…` in `test_moving.py` failed before. `nor_if_that_is_only_revoked_…` in `library/device/retiring.rs` has the library's side of this and of bug 360.

## What it cost

A device that hears of its new key's revocation, and never of its enrollment, keeps the old secret until a later key is enrolled.

## An independent check

The program's test passes with a release build. Beyond that the fix was only read, and nothing was found. A thief who also enrolls the new key still makes the device end its old one, as `docs/cli.md` says.
