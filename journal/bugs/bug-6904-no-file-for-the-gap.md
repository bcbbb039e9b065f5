# Bug 6904: a disk on which no file can be made forgets the gap at a kill

Status: fixed

**Found by** [an independent check](../checks/full-and-restored-disks.md), on a tmpfs with no free block or inode. The daemon allowed 12 of 12 removed members. No fix bred it: it is what [the gap](../decisions/the-gap.md) had left of [bug 6000](bug-6000-held-back-removals-are-passed-over.md).

**Cause.** The gap was kept only in new files: one with its contents, or else an empty one for each cause.

**Fix.** Each start makes one empty file on both disks, `gap-saved`, unless it is there. The causes that the file `gap` cannot take go into that marker's name, by a rename, which needs no inode. The empty file for each cause is gone.
A name holds three keys. If there are more, or the folder has no room for the long name, the marker says `gap-unnamed`, which lasts a period.

| other option | why not |
| --- | --- |
| Write over a file that is made in advance. | That needs free blocks on a copy-on-write file system, and fails wherever writes fail. |
| Shorten such a file. | That cannot name the peer, so every restart would cost a period. |
| Keep the file for each cause, and rename a spare one if it cannot be made. | That is a third way of keeping the gap, and the one that is least often run. |

**Cost.** If four or more peers are told while the disk takes not one byte, and the device restarts before it has room, it waits for a period and not just for those peers. Before, it took 65.

**An independent check** of the rule, by reading, let it stand. It asked about a full ext4 folder with no room for a longer name, which the short name answers as far as a rename can, and about a start without an inode, which goes on without the marker. Neither was run.

**Left.** A device that has had no inode since before its first start with this program has no marker. A disk that takes no rename either, on both folders, takes no change that the device knows how to make. See [the gap](../decisions/the-gap.md#what-is-left).

**Tests.** `test_a_kill_without_a_free_block_or_inode` in `test_removals_without_a_trace.py` has lost its mark, and its scene was wrong in two ways. It took the inodes before it made the file that takes the bytes, so the disk never filled. And the first failed meeting frees the room of the device's note, in which the removal's name fitted.
It now makes that file first, and fills the disk again after a first meeting. Its assertion is unchanged. The program of 200166c0 allowed the removed member in 3 of 3 runs, and the fixed one in none of 3.
`more_carriers_than_a_disk_without_a_free_byte_can_name_…` in `no_room/gap.rs` is new. `store/damage.rs` spoils each file of a store, and leaves out `gap-saved`, which has no byte and names no cause. So does the list of the second copy's own files in `store/second_copy.rs`.
