# Bug 552: a restore before the first start after an upgrade ends the key in use

Status: fixed

**Found by:** an independent check of the fix of [bug 420](bug-420-an-old-key-and-its-request-end-a-later-key.md).

## How it showed

Under a real `d65c0dc` a depot had moved since its backup, and had asked to move again. It lost `secret.key`, `request` and its first key's `retired-KEY.key`, and was restored as the guide says. This release then imported the facts, and erased the key that the depot had in use. After one start before the loss it kept that key. The journal of bug 420 had foreseen it.

## Cause

An earlier release's file has no line that names the later keys. `first_note` takes it for older than the present key, which has come from the backup.

## Fix

Every release writes `secret.key` after the file that it puts aside, and the guide's restore keeps the files' times. So a file with no line that is newer than `secret.key` may hold a later key. Since [bug 601](bug-601-a-restore-that-has-caught-up.md), whether or not the store has caught up, that key is noted as in use, with no successor. It ends once it is revoked or a new request is granted, and that request names it.

## Test

`test_a_restore_before_the_first_start_…` in `test_key_order_limits.py` failed before. It removes the line and `ended-KEY` by hand.

## What it cost

It rests on the files' times, once, for files of an earlier release. If the clock went back between two moves, the later key can still be taken for the older one, and after a restore an old secret can be kept until the next request. The key that vouched for the present one ends whatever the times say.
