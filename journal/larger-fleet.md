# Thousands of devices on one machine, and the question for 40,000

**Problem.** A lab device of 3 million facts took 86 MB that it shared with nobody, and 1.4 s of four cores to set up. With the usual three days of facts it was handed 60,000 more. So one machine played 160, and 40,000 would have needed 4 TB.

## Where the disk went

| for each device | before | now | how |
| --- | --- | --- | --- |
| the second copy | 63 MB | 4 KB | a hard link, and a file of its own that goes on from there |
| the home's room | 21 MB | 8 KB | holes |
| the last days' facts | about 19 MB, by arithmetic | 2 MB at the median, 9 at most | snapshots that hold them too |
| its folder, in processor time | 0.6 s with the above | 0.13 s | `declare_current` read 250,000 revocations for a count that it did not need |

The first start takes another 0.06 s, and the facts that are still spreading 0.35 s at most. 1,000 devices were ready in 236 s on four cores, of which 95 s are the same for any number.

### Sharing the second copy

| option | why not, or why |
| --- | --- |
| a hard link, broken at the first write | every device writes within minutes, and the checkpoint names one store |
| a file system that shares blocks | needs no code, but needs root and a mount on each machine. It shares no page cache, and each start reads the whole copy |
| a preloaded library that lays one file over another | would serve `867e3b94` too, but the lab would then test that library's durability |
| no second copy | leaves out what a power cut is meant to test |
| **the second folder reads `NAME.shared` and `NAME` as one file** | chosen. The layout, the logic of the copy and the simulator are unchanged |

That is one more file on disk, but only the lab makes it. A real device pays one `stat` for each file that it opens in that folder.
A batch's checksum covers its offset, so a lost shared part reads as damage, and the copy is written again, whole and unshared. The lab does not claim that the copy is complete: it repeats the source's own checkpoint under the new store's name.

For the home, a small `disk_reserve_bytes` would have been simpler. But the shares of a thief's junk revocations are parts of that room, so it would have changed what a flood does.

### The snapshots

One device takes the last days' facts in order, and leaves a snapshot wherever that saves more than it costs: 4 on a machine of 320. A snapshot for each of the 75 blocks would have read the whole store 75 times.

## What we guessed wrong

- **An upgrade is not cheap.** With 3 million facts a start takes 2 s of processor or more, and the check of each fact goes on for minutes on a busy machine. In the first rehearsal 5% of all devices were upgraded within two minutes, on full cores.
  Starts took up to 30 s, where the timetable allows 10, and 6 meetings were lost. The default is now 1% of a fleet with `--earlier 0.1`. The 10 s stay.
- **A machine that rejoined took 135 s** in that rehearsal, and missed the rest of the run. It started only as many devices at once as it had cores, each on a slow flash. It now starts 16. That gain was not measured by itself.
- **Districts of 20 machines gave all drivers to a quarter of them,** since a driver is every 32nd device. They now have 25.
- **"Busy" counted every core of the machine,** also those that the lab may not use. It now counts its own.
- One thread took up to 27 s to ask 1,000 devices, which should be asked every 5 s. There is now one for each 100.

## Rehearsals

`scripts/fleet-rehearsal` gives each machine a network namespace and an ext4 of its own. Its power cut shuts that down without a flush. Each ran once, on cores that were 98% busy, so their times say little.

| | 3 machines, 480 devices, 3 million facts | 4 machines, 240 devices, 100,000 facts |
| --- | --- | --- |
| other devices | a tenth on `867e3b94` | also partial and new ones |
| promises broken; answers checked | 0; 8,709 | 0; 8,513 |
| upgrades that the power cut hit; facts lost | 6; none | 0; none |
| meetings lost: a machine down, the partition, neither | 709, 219, 6 | 91, 77, 0 |
| no later than the ideal; cut-off devices aside | 97.8%; 98.4% | 99.5%; 100% |
| finished, given twice the floor | 88.5% | 99.2% |
| answered when due | 99.1% | 99.6% |
| round trips for the slowest 1%, between upgraded devices | 16.8 | 9.2 |

The check of 4 round trips over all meetings stays, beside the new one of 3. So `each_target_can_be_missed_and_only_a_refusal_excuses_a_cut_off_device` expects one more missed target. No other test was restated.

## The run of 3,000

[It missed three checks](results/fleet/README.md), and was not repeated. The devices were ready in 424 s on 8 cores, and ended with 7.3 GB of unshared disk and 30 GiB of memory.

From 530 to 598 s they spent 687 s of processor time, where 200 is usual, and links came up as much as 60 s late. All 449 that were over a second late fell between 539 and 636 s.
That began ten minutes after the first device had started, which is when each first scrubs a 24th of its store. So scrubbing is the likely cause, by the timing; we took no profile. No rehearsal had lasted ten minutes.
Real phones share no processor, so the stall is the lab's doing. It stays in the figures. Outside 525 to 660 s the slowest 1% of revocations took 2.8 round trips. The other checks were not worked out again without it.

**Not mended.** The lab could spread the starts over several minutes, or a device could scrub in smaller pieces. A machine of 267 devices should stall for about 20 s.

## The question for 40,000

**Do 40,000 real processes of 3 million facts keep every promise and the five targets, while machines lose power at the peak of the surge and in the middle of upgrades, one is destroyed, and the network splits and heals?**

One machine cannot say. They need 500 GB of memory. In a small fleet both floods reach every camp and a large share of the devices are cut off, so it overstates what a thief costs, and the first form of check 2 may be met only at full size.
And no real disk has yet lost power under the present store.
