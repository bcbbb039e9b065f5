# Bug 6101: a Btrfs rollback went unnoticed

Status: fixed

**Found by** an independent check on real programs.

A stopped device's subvolume was deleted, and made again from a snapshot that lacked a revocation. A snapshot keeps inode numbers and times of birth, and the new subvolume got the old one's device number, in the same mount. So the start passed for a restart, and the revoked key was trusted on its own word.

## Fix

On Btrfs, what names a mount now includes `f_fsid`, which has the subvolume's id in it (`platform/system.rs`). The rollback then counts as a boot, like any other image. Other file systems leave it out, or the upgrade would have counted as a boot on all of them.

The test is `test_btrfs_rollback.py`. It needs root, a loop device and btrfs-progs, and is skipped without them.

**Cost.** On Btrfs without `never_restored`, the first start after the upgrade counts as a boot, and costs a second witness. Taking a snapshot costs nothing.
