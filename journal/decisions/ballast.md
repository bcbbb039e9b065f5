# The ballast

**The problem.** The reserve was only left free, so any program could take it. A phone that was full of photographs refused about its team at once, for as long as it stayed full.

**The decision.** The store owns its room, in files named `ballast-N` of 256 KiB. [The manual](../../docs/disk.md#a-disk-that-other-programs-fill) has the sizes and the rules.

- A write that fails for want of room cuts the last file and is tried again. The cuts double, so that on Btrfs a whole file goes in the end. There, cutting a file frees nothing.
- Right after that write, and whenever the device has freed room, the ballast takes back all that it can, up to what it has given.
- The disk reports the ballast as free only up to the reserve. So compaction, snapshots, conversions, large merges and the home's zeros keep out of it without knowing of it. Only the three checks for new facts, their tables and merges of up to 1 MiB count the rest.
- Its bytes come from the device's own seed, so no file system can compress or share them.
- The file `reserve` stays as the last resort for a revocation, for a device whose ballast is gone or switched off.

## The week

`scripts/full-week` gives a real daemon the busiest region's week, model-made: 672 meetings of 12 facts, with a removal from its team in each, and 28 kills. Another program takes every free byte after each meeting, and every half second. The week takes a few minutes, so that program hits the device's writes far more often than it would in life.

| ballast used | ext4 | Btrfs |
| --- | --- | --- |
| first try: one cut, then whole files; take back in writes of 256 KiB | 8 MiB in 230 meetings | 8 MiB in 38 meetings |
| doubling cuts; take back in writes that begin at 4 KiB | 8.4 MiB in the week | 12.8 MiB in the week |
| the same, with the other program trying every 5 ms | 13.1 MiB in the week | 32 MiB in two and a half days |
| of which, in a week, the store itself grew by | 7.7 MiB | 7.7 MiB |

**Wrong guesses.**

- The design gave a region's week 8 MB. The store alone needed nearly all of that, so it is now 32 MiB, and 80 MiB for the whole network. The latter is reckoned from 2.3 GB a year, and was not run.
- I blamed the first losses on races. But they stayed when the other program wrote only while the device was at rest: 30 KB a meeting on ext4, and 125 KB on Btrfs. A large write that does not fit takes none of the room that there is, so the ballast never got the small remains back.

## Options that were not built

| | why not |
| --- | --- |
| only delete whole files | Each write of 4 KiB would hand 256 KiB to the other program. Files of 4 KiB would take 12,000 inodes |
| one large file | Btrfs frees nothing until all of it is deleted |
| `fallocate` beyond the log's end | It holds nothing where files are copied on write, and nothing for the small files |
| grow it at the first start | Each test and each trial of a command would write 96 MiB |
| on a roomy disk, grow it after the process has run for five minutes | A second opinion showed that an app which is killed often never gets there. The store's age counts instead |
| let it take all room above the reserve | The same opinion: it would starve a second device on the volume. It takes half |

## The note at rest

Each meeting deletes the note, and on a full disk the next write took its block, so that no later note fitted ([bug 6202](../bugs/bug-6202-a-kill-at-rest-on-a-full-disk.md)). The file `room-for-note` holds a block for it, with or without a ballast. Writing over the note in place would have needed no file, but a note that is copied back would then have its original's birthmark.

## What it costs, and what is left

- A region's phone takes 48 MiB more, and a whole device 96 MiB.
- A device that fills its own disk now runs it down to no free byte, and ends with the reserve held instead of left free.
- Once the ballast has been used, it takes back the first room that comes free, up to what it has given.
- On a full Btrfs each write that needs room waits for a transaction: a meeting took 0.2 to 0.7 s on a busy machine.
- A stolen tablet in a kept scope can add 75 MB, and so use up the week at once. A compaction then needs free space.
- A disk with little room gets a smaller ballast, and one of less than the reserve does not keep the device answering. So about 50 MB must have been free after the device was made, and 120 MB for all of a phone's ballast.
- A program that hardly pauses wins many races for the freed blocks. On Btrfs each such race costs up to a whole file, so **the week is missed there,** as the table shows.
- Nothing was run on a phone, on F2FS or on APFS.
