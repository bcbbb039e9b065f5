# Bug 553: a key whose enrollment is forgotten passes for that of a void request

Status: fixed

**Found by:** an independent check of the fix of [bug 420](bug-420-an-old-key-and-its-request-end-a-later-key.md).

## How it showed

A depot had moved since its backup. It lost its store, the second copy, `credentials` and `ended-KEY`, and was restored. It took a snapshot from an admin who had not heard of its new key, and made a request. When it then heard of that key, it erased it, though the request was still open. That happened before the fix too, and the journal of bug 420 had foreseen it.

## Cause

The store had caught up, and nothing in the folder showed that the key was enrolled. So `replace_secret` noted it as unused, and such a key ends once it is known.

## Fix

While a request is open, no key that it names ends for being unused. If the device is stolen, whoever revokes the new key is told of those. An unused key that the request has no room to name still ends once it is known.

## Test

`test_a_request_after_catching_up_…` in `test_key_order_limits.py` failed before. So did the test after it, whose folder is just that of a device with a void request, so that no better guess could mend it.

## What it cost

The secret of a void request that was granted stays until the present key is enrolled.
