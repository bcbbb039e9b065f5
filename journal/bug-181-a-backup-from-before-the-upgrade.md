# Bug 181: a backup from before the upgrade takes the word of its own stolen admin

**Found by:** an independent tester.

## How it showed

A tablet was backed up under `d65c0dc`, was upgraded, and heard that its admin is revoked. Its whole folder was lost, and the backup put back. It counted as confirmed, met the admin's thief, and said yes for that key. With a backup of this release it refuses. A thief outside its own chain gets no yes either way.

## Cause

A [seal](bug-17-coming-back.md) shows that a folder is a copy, and an earlier release wrote none. So such a backup is treated like an image of the disk: every witness needs a second word but those on the device's own chain.

## Why it is open

The backup has the very bytes of a folder that is being upgraded. To doubt it is to doubt every upgraded device, and a fleet that upgrades together would then have no confirmed witness. The files' times might tell the two apart on some file systems. That was not tried.

Take new backups after the upgrade, and keep `store.revocations/` through a restore.

## Test

`OldBackup` in `processes/test_two_faults.py` is expected to fail, and its control passes. It leaves the seals out of a backup, since the suite has no earlier release.
