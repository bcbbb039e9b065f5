# Bug 420: a key from a backup, with its request, ends a later key

**Found by:** an independent check of the fix of [bug 362](bug-362-a-restored-key-ends-a-later-one.md).

## How it showed

Since its backup a depot had moved, and had asked to move again. It lost both `secret.key` and `request`, and the guide's restore brought back those of its first key, which had revoked itself. Once it had imported the facts, it erased its second key, which was the only trusted one. That happened before the fix of bug 362 too.

## Cause

`end_retired_keys` tells a restored key only by a `request` that is another key's. Here the two agree, so the present key is taken for the latest.

## Fix

None has been tried. The credentials still name the second key, and could show that it is the later one. The guide's advice, to give the name `secret.key` to the key that was in use before restoring, should avoid it. Otherwise the device must join again.

## Test

`test_nor_does_an_old_secret_key_with_its_request` in `test_restoring.py` is marked as expected to fail. The tests beside it, which lose one file each, pass.
