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

[It missed three checks](../results/fleet/README.md). The devices were ready in 424 s on 8 cores, and ended with 7.3 GB of unshared disk and 30 GiB of memory.

From 530 to 598 s they spent 687 s of processor time, where 200 is usual, and links came up as much as 60 s late. All 449 that were over a second late fell between 539 and 636 s.
That began ten minutes after the first device had started, which is when each first scrubs a 24th of its store. Real phones share no processor, but devices on one server do.

We took it that meetings were also failing outside the stall. Hardly any were. Outside 525 to 660 s, 13 of 13,457 with twice their floor did not finish, and the slowest 1% of revocations took 2.8 round trips.
The report lists 200 of the 219 late pairs, and all of those fell within it. So did all 6 meetings that carried a revocation and did not pass it on.

## The second run

`e4c17e1a` brings each device's first scrub forward by up to 255 s, by its key. The same schedule was played once with that build, at the same rate, on 8 cores, and under a profiler.

| | `5aca06d7` | `e4c17e1a` | target |
| --- | --- | --- | --- |
| promises broken; answers checked | 0; 123,650 | 0; 123,727 | 0 |
| pairs no later than the ideal; cut-off devices aside | **96.8%; 96.8%** | 100%; 100% | 99.9%; 99.99% |
| finished, given twice the floor | **97.4%** | 99.92% | 99% |
| answered when due | 99.7% | 99.91% | 99% |
| round trips for the slowest 1%: between upgraded devices; all | **181; 181** | 2.56; 2.60 | 3; 4 |
| processor time for each side of a meeting | **104 ms** | **108 ms** | 40 |
| unshared disk without junk: median, 99th percentile, most | 1.0, 8.3, **23.4 MB** | the same | 20 |
| airtime of the flood that is never revoked | 21% | 22% | |
| the latest link-up | 60 s | 0.2 s | |
| the cores busy at the median, other work included | 72% | 52% | |

The builds differ in more than the scrub, and other work took less of the cores. But the profile confirms the cause. Scrubs took about 780 s, or 0.28 s for each device, which would fill 8 cores for 97 s.
Now they took 3 cores from 270 to 530 s. **The work is spread, and no less:** a core can take about 900 devices that start together, if it does nothing else.

### What still misses

**12 of 15,247 meetings with twice their floor did not finish.** That is within the target, and 10 of them failed in the first run too.

| how many | why |
| --- | --- |
| 7 | beside a flood, on a weak or poor link. The floor counts neither the junk's share of the air nor the search around it |
| 4 | a partial device dialled one of `867e3b94`, which does not know `keep`. They reconcile only admins and devices, and say so |
| 1 | a partial device on the poor link, for 4.3 round trips |

Beside a flood the slowest 1% of revocations took 3.6 round trips, and elsewhere 2.1. The check is over all, so a fleet with a larger share of such meetings would miss it.

**Two devices without junk had over 20 MB.** One came back from days off, and one was new. Their meetings moved 67,000 and 40,000 facts.

**The processor time** is all that the devices spent, divided by the sides of meetings. Only half of it goes to meetings.

| ms for each side | on what |
| --- | --- |
| **54** | **meetings,** of 260 facts on average: commits 10, signatures 8, unpacking and looking up 6, reconciling 5, sending 4, handing over at a refusal 3, the rest (handshakes, sockets, threads) 17 |
| **29** | **the local API.** The lab asks each device every 5 s on a new connection, which is 19 times for each side. Copying the routes 10, giving memory back 3, the feed 2, the verdicts themselves 1, the rest (HTTP, waking) 13 |
| **22** | **scrubs.** One for 12 sides |
| 2 | flushes and merges |
| 2 | three upgrades, about 25 s each |
| 2 | other maintenance |
| under 1 | 184 starts, with [their reading of the second copy](../bugs/bug-1470-a-start-grows-with-the-store.md). We had suspected that, but here it comes from a shared page cache. The first starts precede the run, and are not counted |

Each kind of thread was sampled 99 times a second on each core, and divided by 8,600 call stacks: the 62% that could be unwound. The sum is 3% above the lab's own count.
By least squares over the 5 s samples, a fact of junk costs 0.33 ms, as an honest one costs 0.30. So the floods take about 14 of the 54, and meetings without them would just meet the target.

| option | gain for each side | |
| --- | --- | --- |
| **share the routes between connections.** Given a bare router, axum copies every route for each | 10 ms by the profile. No fleet was played with it | done. By itself, a question on a new connection went from 187 to 123 µs (medians of three, on busy cores), and a connection from 69 to 6 KiB |
| scrub by each record's own checksum, without unpacking it | about 16 ms by the profile | not built. It would no longer see a sound record whose cards, in a stretch that a repair gave up, have decayed. That is too much for 0.2 s an hour |
| let the lab ask less often, or keep its connections | up to 19 ms more | no: that changes the workload |

### A restated test

`idle_meetings_sync_nothing_and_write_a_note_every_two_minutes` keeps its name. After 400 s it slept once, for `next_check_in`, and took it that the note was due next. The spread scrub can now come first, so it sleeps a second time if there is no note yet.
Its counts of notes and syncs, and the bound of 120 s on the answer's age, are the same.

## The question for 40,000

**Do 40,000 real processes of 3 million facts keep every promise and the five targets, while machines lose power at the peak of the surge and in the middle of upgrades, one is destroyed, and the network splits and heals?**

One machine cannot say. They need 500 GB of memory. In a small fleet both floods reach every camp and a large share of the devices are cut off, so it overstates what a thief costs, and the first form of check 2 may be met only at full size.
And no real disk has yet lost power under the present store. [The run has since answered](whole-fleet.md).
