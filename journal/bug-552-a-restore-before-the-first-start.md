# Bug 552: a restore before the first start after an upgrade ends the key in use

**Found by:** an independent check of the fix of [bug 420](bug-420-an-old-key-and-its-request-end-a-later-key.md).

**Open.** No fix was tried.

## How it showed

Under a real `d65c0dc` a depot had moved since its backup, and had asked to move again. It lost `secret.key`, `request` and its first key's `retired-KEY.key`, and was restored as the guide says. This release then imported the facts, and erased the key that the depot had in use. After one start before the loss it kept that key. The journal of bug 420 had foreseen it.

## Cause

An earlier release's file has no line that names the later keys. `first_note` takes it for older than the present key, which has come from the backup.

## Test

`test_a_restore_before_the_first_start_…` in `test_key_order_limits.py` is expected to fail. It removes the line and `ended-KEY` by hand.
