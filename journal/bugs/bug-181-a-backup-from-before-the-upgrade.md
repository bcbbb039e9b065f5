# Bug 181: a backup from before the upgrade takes the word of its own stolen admin

Status: fixed

**Found by:** an independent tester. **Fixed** by [doubting every store of that release](bug-284-confirmed-by-its-thief-before-the-upgrade.md#the-fix-of-the-rest), whatever its times. What follows is the first fix, and what that left open.

The test is `test_a_backup_that_is_put_back_with_new_times`, on a folder that `d65c0dc` wrote. The marked test only imitated such a folder, by deleting the seals of a present one. That is like an image, so it is now marked for [bug 17](bug-17-coming-back.md).

## How it showed

A tablet was backed up under `d65c0dc`, was upgraded, and heard that its admin is revoked. Its whole folder was lost, and the backup put back. It counted as confirmed, met the admin's thief, and said yes for that key. With a backup of this release it refuses. A thief outside its own chain gets no yes either way.

## Cause

A [seal](bug-17-coming-back.md) shows that a folder is a copy, and an earlier release wrote none. So such a backup is treated like an image of the disk: every witness needs a second word but those on the device's own chain.

## Fix

**A file that was born after it was last written is a copy** (`File::is_copy`). `cp -a` and `tar`, which the field guide uses, leave that sign.
A store whose manifest has it has lost its past, and a second copy that has it remembers nothing. The store looks before it converts, and the next manifest that it writes records the loss, so no kill comes between.

## What is still open

A restore that sets new times, as `cp -r` does, one from hard links, and a file system without times of birth. Such a folder has the bytes of one that is being upgraded, and its times are like those of one that was provisioned just before.

A rule that ignores the times must treat both alike. Take a team that is alone with its admin, and upgrades. Its tablets read the same bytes as the restored one, and the admin sends what her thief would. To refuse there is to refuse about every upgraded device's own chain. In a network with one coordinator no witness lies outside that chain, so every device would refuse everything until it is declared current.
That is the twin of [an image](bug-17-coming-back.md#what-is-left). A rule that weighs how close the times lie to each other is not ruled out. It was not built, since each false alarm takes a witness from a fleet that is upgrading.

**The attempt.** Every store of an earlier release was made to wait for a second word on its own chain, whatever its times. In [bug 284's honest fleet](bug-284-confirmed-by-its-thief-before-the-upgrade.md#what-is-still-open), here with first stores of a real `d65c0dc`, four of five devices then refused every question after all had met. Only the coordinator answered, so it was undone.

Nor can the times close it. A backup of hard links, or a file system with no times of birth, leaves none to weigh. And a disk image of the same folder has the original's times, so a finer rule would only move the line between the tools that are caught and those that are not.

## Test

`OldBackup` in `processes/never_forgotten/test_two_faults.py`: four ways to restore failed without the fix, and `test_without_seals_and_with_new_times` is expected to fail. It leaves the seals out of a backup, since the suite has no earlier release.
With a real `d65c0dc`, three ways to restore gave a yes before the fix and a refusal after it, also after a restart. `cp -r` still gave the yes, and a plain upgrade cost no answer.

## Tests whose set-up was changed

The recorder's `disk.copy` and the `conversion` drill copied stores that have no seal, so that they would pass for originals. They now set new times too. `RestoredAdminWithNoStamps` dates its manifest ahead, so that still nothing shows the copy. No assertion has changed. An independent check read them and found them as strict: the seals must now show each restore alone. So the recorder never meets the new sign.

## What it cost

A folder that was moved under an earlier release, and whose manifest has not been written since, must catch up again after the upgrade.

## The independent check

With a real `d65c0dc`, the field guide's restore gave no yes, also after a restart or the thief's snapshot. An upgrade cost no answer after the folder was renamed, touched, given other modes and linked into a backup. `scripts/comeback-disks` passes on ext4, tmpfs and overlayfs.
A wrong clock broke it in both directions: [bug 331](bug-331-a-wrong-clock-and-the-times-of-a-copy.md).
