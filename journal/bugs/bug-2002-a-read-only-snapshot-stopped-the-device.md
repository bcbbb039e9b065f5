# Bug 2002: making a snapshot read-only stopped the device

Status: fixed

**Found by** an independent check of users' reports. **Fixed.**

After `chmod -R a-w` on a snapshot, `revoke` ended with "Permission denied", and named no file.

The cause, the fix and the cost are those of [bug 2001](bug-2001-a-snapshot-shared-the-live-log.md). A file that 0.2.0 has linked is copied even if it is read-only. And every error of a real file, but for a full disk, now has its path (`platform/system.rs`).

The tests are `test_so_does_making_it_read_only` and `FailedSnapshot`, in `nothing_lost/test_own_files.py`. Both fail on 0.2.0.
