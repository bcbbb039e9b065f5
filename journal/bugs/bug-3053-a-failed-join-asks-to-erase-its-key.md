# Bug 3053: after a full disk, the second `join` asks to erase a key that nobody has seen

Status: fixed

**Found by** the first run of `test_disk_was_full.py`. **Fixed.**

The disk filled after `join` had written a new key, and before it had marked that as fresh. The next `join` took it for a used key that had lost its past, and wanted `--give-up-key`.

Both files are now written under temporary names before either gets its own, which needs no more room. That costs nothing. A kill between the two renamings still leaves the question.

To take the key back on a failure was written and dropped. It erases a secret unasked, which a second command may just have printed, and the lock that would prevent that leaves a file which stops the next `join`.

The test is `DiskWasFull.test_join`.
