# Bug 360: a device erased the key that vouched for its open request

Status: fixed

**Found by:** an independent check of the fix of [bug 280](bug-280-an-old-key-outlives-a-fallen-new-one.md).

## How it showed

That fix brought it. A tablet first heard of its new key when that was cut off, and ran `rescue`. The next command erased the cut-off key. A second `rescue`, even with the same invitation, said that the device "was never enrolled", and it had no key left to vouch with.
A depot whose `credentials` had come back from a backup lost its trusted key in the same way.

## Cause

While a request was open, the key of the credentials was taken for the one that vouches. But they are only rewritten for a trusted key, and a backup's are older.

## Fix

`Device::retire` again waits until the present key is enrolled, since it cannot know which secrets an app holds. The program knows from its file `request` which key has vouched. It ends only the others meanwhile, and a further request can use that key.

## Test

`FallenNewKey.test_one_that_was_never_trusted_…` in `test_moving.py`, and `test_old_credentials_…` in `test_restoring.py`. Both failed before.

## What it cost

An app keeps all its earlier keys while a request is open, as before bug 280.

## An independent check

Both tests pass with a release build. The loss of `request` alone, followed by the guide's restore, does not end the key in use either (`test_nor_does_an_old_request`). The library's side was only read.
