# Room that is real, and markers where there is none

## The problem

All room for revocations counted on two things: deleting a file frees its blocks, and writing over zeros needs none. A snapshot, a copy that shares blocks, a sparse restore and a second subvolume each break one of them. Real daemons then stored 0 of 4 and 3 of 60 revocations, and trusted those keys after an orderly restart (bugs [11200](../bugs/bug-11200-a-second-folder-in-a-subvolume-misses-revocations.md), [11201](../bugs/bug-11201-a-snapshot-holds-the-room-for-revocations.md) and [11202](../bugs/bug-11202-a-sparse-restore-leaves-no-room.md)).

## Making the room real

| option | verdict |
| --- | --- |
| a nested subvolume for the ballast | Not built. It needs an `ioctl`, and so `unsafe`, and does not help on XFS. |
| find shared blocks, and write the ballast again | Not built. It needs an `ioctl` too, and each snapshot would then hold 96 MiB more. |
| lend to the second folder on any volume | Not built. Each failed write there would cut up to 2 MiB in vain. |
| **4 MiB in files without a name** | Chosen. In a trial on Btrfs, closing such a file gave back all 4,194,304 bytes beside a snapshot that was taken while it was open. With them the daemon stores 4 of 4 revocations, where markers alone would only refuse about the four keys. |

The unnamed pieces last only as long as the process. So they do not replace the named ones, and something must hold when they are gone.

## Markers

A file of the write-ahead log that fails to save leaves the names of the keys in the names of empty files, 14 in each. The next start takes them for unstored revocations, which the device already knows how to refuse and to cure.

| option | verdict |
| --- | --- |
| a flag that raises the alarm | Not built. Any revocation would do, so a thief could stop the device. |
| a flag that makes the store catch up again | Not built. A witness that has not heard ends it. |
| one renamed file, with subtrees beyond 14 keys | Only the last resort. A lost crate of 15 tablets would stop its team until a person acts, and the second folder's marker would do so beside a sound store. |
| **up to 256 files of exact names in each folder, and then that one file** | Chosen. Exact names refuse only revoked keys, and a meeting cures them. |

The last resort widens the busiest subtree first, so a flood ends as its thief's key. A thief's one entry can still be the fifteenth, and so widen two honest ones. That needs a disk which takes no write and makes no file, and a restart before it has room. If the store cannot be read, nothing is widened, and no alarm is raised.

**A wrong guess.** The first plan made the marker in advance, as the gap does. But the store's folder already has a file that can be spared, `home-made`, so a sound disk gets no new file.
