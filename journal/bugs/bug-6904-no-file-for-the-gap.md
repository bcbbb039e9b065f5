# Bug 6904: a disk on which no file can be made forgets the gap at a kill

Status: open (wrong yes). The ballast is used up, the disk has no free byte and no room for a new file's name, a peer holds back a removal, and the device is stopped or killed before space is freed. It then allows the removed member until it meets a holder of that roster. Free the space while the device is running, or let it meet a well-informed device first.

**Found by** [an independent check](../checks/full-and-restored-disks.md), on a tmpfs with no free block or inode. The daemon allowed 12 of 12 removed members. No fix bred it: it is what [the gap](../decisions/the-gap.md) has left of [bug 6000](bug-6000-held-back-removals-are-passed-over.md).

**Cause.** The gap is kept only in new files.

**It is not forced,** unlike on a disk that takes no change at all. This disk still lets the device write over, shorten or rename a file that it has. A file that is made in advance and renamed would do, and was not built. While some ballast is left, deleting a piece of it gives the inode.

**Test.** `test_a_kill_without_a_free_block_or_inode` in `test_removals_without_a_trace.py` is marked. Its control has free inodes.
