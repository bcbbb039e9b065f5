# Bug 3053: after a full disk, the second `join` asks to erase a key that nobody has seen

**Found by** the first run of `test_disk_was_full.py`. **Open.**

The disk fills after `join` has written a new key, and before it has marked that as fresh or written its request. The next `join` cannot tell it from a used key, and asks before it erases it. Nothing is lost, and the options that the messages name end it.

To take the key back on a failure was written and dropped. It erases a secret unasked, which a second command may just have printed, and the lock that would prevent that leaves a file which stops the next `join`.

The marked test is `test_join_asks_nothing`.
