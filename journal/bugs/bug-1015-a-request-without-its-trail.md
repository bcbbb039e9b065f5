# Bug 1015: a request without its trail hides the earlier key

**Found by:** [an independent check](../check-of-the-tools.md), on real processes.

## How it showed

A bystander cut a photographed request off after its consent, and mended the checksum. The key on both screens was the same, so the sponsor enrolled it, as a newcomer. No device named the earlier key, not even the one that had moved. After `revoke` of the new key the old one was still allowed. The whole request, shown again, changed nothing.

## Cause

The consent's bytes are fixed, and do not cover the trail. A newcomer's request of release 0.1.0 looks just like the cut one. A sponsor of that release has the same effect after a void request, since it reads only the last key.

## Fix

In part: the device's own `status` reads the trail in `secret.key`, and `enroll` passes a trail on that was missing. To tell the admins unasked, the device would have to publish the trail itself, and each `status` of an admin would have to read every device's facts. We left that, since the old secret is erased, and only a backup has it.

## Test

`RequestWithoutItsTrail` in `test_nothing_unseen.py`.
