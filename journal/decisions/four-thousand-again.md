# The six checks again, with 4,000 devices and with 2,000 lean ones

**The question.** Do [the two fleets](four-thousand.md) pass [all six checks](../../docs/fleet.md#what-is-checked) now that [heads go first](heads-first.md), [removals are named early](latest-removals.md) and up to ten revocations are announced?

**No, but for only one reason.** Neither run broke a promise, and both met checks 1 to 5 and the half of check 6 about removals. **Both missed the half about answers for other teams.**

Each was played once, with a new seed, and no judge was changed for it. The summaries are [third.txt](../results/fleet/4000-devices/third.txt) and [lean-again.txt](../results/fleet/4000-devices/lean-again.txt).

## The runs

    meetsync-lab fleet generate --devices 4000 --hours 0.5 --earlier 0.1 --new 0.005 --partial-regions 2 --seed 4104
    meetsync-lab fleet generate --devices 2000 --hours 1 --lean --facts-a-day 200000 --days-behind 0 --flood 0 --seed 4105
    meetsync-lab fleet run FILE --max-rate 16 --fsync-ms 2    # the first also with --earlier-meetsync, of 077a285c

The program was a release build of `5ee1ee30`, with link-time optimisation. **That is not quite the release:** a few fixes came later, and one of them makes a device [try the heads ever more seldom](../bugs/bug-10800-heads-take-every-short-meeting.md). No fleet has run with those.

Each fleet had 12 of the machine's 32 cores, and the others were overloaded by builds and tests. The folders were in memory, and each device's flushes were slowed to 2 ms, which is what the disk usually took before. So no device waited for another's writes.

| | 4,000 | [before](four-thousand.md#the-runs) | 2,000 lean | [before](four-thousand.md#lean-devices-at-200000-facts-a-day) | target |
| --- | --- | --- | --- | --- | --- |
| meetings; seconds | 11,569; 731 | | 11,614; 733 | | |
| the cores busy over 5 s: median; highest | 35%; 99% | 37%; 90% | 34%; 79% | 32% | |
| other programs' share of those cores | 8.7% | 1.4% | 1.6% | 5.0% | |
| 1. violations; answers checked | 0; 213,875 | **2** | 0; 121,758 | 0 | 0 |
| 2. pairs no later than the ideal; cut-off devices aside | 100%; 100% | 100% | 99.905%; 100% | **99.81%** | 99.9%; 99.99% |
| 3. finished, given twice the floor | 99.88% | 99.80% | 99.31% | 99.47% | 99% |
| 4. answered when due | 99.96% | 99.95% | 99.33% | 99.15% | 99% |
| 5. round trips for the slowest 1%: between upgraded devices; all | 1.04; 1.04 | **2.03**; 2.49 | 1.96; 1.96 | 1.92 | 2; 4 |
| 6. answered for another team | **98.43%** | **98.47%** | **98.02%** | **97.38%** | 99.5% |
| 6. removals no later than the ideal | 900 of 900 | 99.09% | 2,391 of 2,391 | **78.1%** | 99% |
| processor time for each side of a meeting | 98 ms | 113 ms | 112 ms | 138 ms | |
| yeses for removed members; in the ideal | 29; 44 | 28; 45 | 74; 106 | 72; 83 | |

Seeds, builds and disks differ from the earlier runs, so small differences mean nothing. Three of these passes say less than they seem to:

- **Check 5 at 4,000 gained mostly from the folders in memory.** The earlier run's slowest revocations waited for a disk that other programs used. Only 2% of the meetings that carried a revocation had more than three keys, and the live flood reached 3% of the devices.
- **Check 5 among lean devices is as narrow as before.** All 19 meetings above 2 round trips carried four or more keys, and 12 of them were on the poor link.
- **Check 2 among lean devices passed by one pair.** All six late pairs were cut-off devices, whose number depends on the seed.

## Why check 6 missed

Each refusal is put down to the device's kind, and to its last meeting of 3 s.

| 4,000 devices: refusals, % of all questions | now | before |
| --- | --- | --- |
| partial devices that [wait for a whole witness](uncompared-heads.md), after a peer of release 0.2.0 | 1.05 | did not exist |
| other partial devices. For nine in ten of these the witness was a partial device that had met such a peer, and so was no witness for heads | 0.10 | 0.19 |
| whole devices that were on from the start | 0.18 | 1.11 |
| whole devices that were off for days, or restarted. Each was cut with over 4,096 facts to go | 0.16 | 0.13 |
| new devices | 0.08 | 0.10 |
| **all** | **1.57** | **1.53** |

**Heads first gained about 0.9 points, and the wait after an old peer cost about as much.** That wait replaces a wrong yes, and ends when no device runs 0.2.0. Without its first row the figure would be 99.48%, which still misses, and without its second about 99.58%. No fleet without old devices was played.

Of the 0.18 on whole devices, 0.13 followed a cut meeting on the poor link, and 0.03 one on the weak link with over 4,096 facts to go. Two fifths had a witness of release 0.2.0, which compares no heads. A cut meeting on the weak link with fewer facts was the main cause before. With a witness of this release it now left 2 refusals in 277,091 questions.

| 2,000 lean devices: refusals, % of all questions | |
| --- | --- |
| after a meeting that was cut: on the weak link; the standard one; the poor one | 1.22; 0.25; 0.16 |
| devices that are cut off, which the lab counts as due | 0.30 |
| after a meeting that ran to its end | 0.04 |

**In the surge the slow links still cannot carry the heads.** The dialer reported a cut in 18% of the meetings on the standard link, 54% on the weak one and 75% on the poor one. Refusals fell from 3.1% in the first quarter of the run to 1.6% in the last.
The likely cause, which was not traced: a sketch shows about 700 changed heads, and beyond that a side asks for one page after another. [Two untried designs](heads-first.md#what-is-left) would let a device answer with fewer bytes.

## Where the time goes

Mean milliseconds on the standard link. "Typical" is the middle tenth.

| from link-up until a carried revocation is in force | 4,000: typical | slowest 1% | lean: typical | slowest 1% |
| --- | --- | --- | --- | --- |
| the limit: half a round trip, airtime, a sync | 27.8 | 27.7 | 27.9 | 32.0 |
| **measured** | **35.7** | **54.9** | **35.6** | **97.0** |
| on the link | 30.7 | 30.1 | 30.8 | 51.3 |
| further round trips, and the peer's work | 0 | 0 | 0 | 40.0 |
| waiting for a processor | 0.1 | 3.4 | 0.1 | 0.2 |
| verifying and other computing | 1.3 | 9.1 | 1.1 | 1.3 |
| on disk | 2.6 | 7.9 | 2.6 | 3.1 |
| until the giver has spoken, and the lab's own delays | 1.0 | 4.4 | 1.0 | 1.1 |

At 4,000, the slowest 1% took 219 ms before, of which 130 were on disk. What is left there is load: a third of the slowest met on busy cores, against 6% of all. Among lean devices it is the second flight, which keys beyond the announcement need.

| a typical whole meeting | 4,000 | lean |
| --- | --- | --- |
| facts moved | 219 | 530 |
| until both had hung up, or the cut | 488 | 1,268 |
| on the air | 307 | 872 |
| one side's verifying; other computing; disk | 6.5; 18; 9 | 10; 110; 26 |

## The forecast, held against the runs

These come from `fleet calibrate`. The model knows neither heads first nor the wait after an old peer.

| | with the run's own costs | with another run's | measured |
| --- | --- | --- | --- |
| **4,000,** the other run being [that of 3,000](../results/fleet/README.md#3000-devices-on-one-machine): meetings cut | 5.5% | 5.6% | 6.8% |
| facts a meeting | 149 | 164 | 186, with junk |
| backlog at the end | 3,063 | 3,017 | 3,041 |
| (device, revocation) pairs reached | 2,629 | 2,629 | 2,673 |
| questions about other teams refused | 1.37% | 0.96% | 1.57% |
| **lean,** the other run being that of 4,000: meetings cut | 23.4% | 14.4% | 30% by their dialers; 2.5% by the lab, which ignores heads |
| facts a meeting | 298 | 318 | 273 |
| (device, revocation) pairs reached | 6,644 | 6,644 | 6,853 |
| questions about other teams refused | 3.01% | 1.75% | 1.98% |

Backlogs and pairs agree within about 3%. **The refusals at 4,000 agree only by chance,** since the two rules that the model lacks nearly cancel. For lean devices it now forecasts half as many again as there were. That may be because [the lists that follow a sketch](heads-first.md#options) now come unasked, which was not measured by itself.

## What we guessed wrong

- That heads first would leave 0.7% of the questions refused, the wait after an old peer aside. It left 0.5%.
- That this wait would cost 1.7 points, as a replay of another seed's schedule had said. It cost 1.05.
