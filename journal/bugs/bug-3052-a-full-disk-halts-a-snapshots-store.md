# Bug 3052: a disk that fills during a snapshot halts the store

Status: fixed

**Found by** the first run of `test_disk_was_full.py`. **Fixed.**

The disk filled just before a snapshot wrote the manifest. It could not write the old one back either, so the store counted as damaged and answered nothing, and the command waited a minute for a repair.

The old manifest had never been replaced. The snapshot now reads it first, and halts only if it is not the old one and cannot be put back. That costs one read, after a failure.

The test is `DiskWasFull.test_snapshot`.
