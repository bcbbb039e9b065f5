# Whole fleets

## 4,000 devices on one machine

[Two runs of 4,000, and two of 2,000 lean devices](../../decisions/four-thousand.md), were held against six checks. None passed all. [One more of each](../../decisions/four-thousand-again.md) missed only the half of check 6 about answers. Here are [their summaries](4000-devices).

## 3,000 devices on one machine

One run of `5aca06d7`, with 3 million facts each, both floods, and an hour of schedule: 17,396 meetings in 19.5 minutes. It broke no promise, and **missed three of the five checks**.
Its 8 cores were shared with other work, and 72% busy at the median. Here are [all its figures](3000-devices/summary.txt), and [each revocation beside the ideal](3000-devices/each-revocation.svg).

    meetsync-lab fleet generate --devices 3000 --hours 1 --earlier 0.01 --new 0.005 --partial-regions 2 --out fleet.jsonl    # played at --max-rate 15

| | measured | target |
| --- | --- | --- |
| promises broken, in 123,650 answers | 0 | 0 |
| pairs no later than the ideal; cut-off devices aside | **96.8%; 96.8%** | 99.9%; 99.99% |
| meetings with twice the floor that finished | **97.4%** | 99% |
| answered when due | 99.7% | 99% |
| round trips for the slowest 1% of revocations | **181**. While the machine was quiet, 2.7 | 3 |
| airtime of the flood that is never revoked | 21% | |
| processor time for each side of a meeting | **104 ms** | 40 |
| unshared disk without junk: median, 99th percentile, most | 1.0, 8.3, **23.4 MB**. Begun on `867e3b94`, 69 at the median | 20 |

The machine [stalled for 100 s](../../decisions/larger-fleet.md#the-run-of-3000), ten minutes after the devices had started. With that mended, [the same schedule met all five checks](../../decisions/larger-fleet.md#the-second-run).

With this run's costs, a simulated week of 40,000 devices (`fleet simulate --costs 3000-devices/costs.json --whole ...`):

| whole devices | hours for a revocation to reach 50% and 99% of those always on | whole devices' backlog: median, 99th percentile |
| --- | --- | --- |
| all | 2.4, 4.8 | 2,083, 4,688: steady |
| **drivers and depots** | 2.4, 4.8 | 2,986, 3,958: steady |
| drivers | 2.4, 4.8 | 3,750, 4,965: steady |
| depots | 2.4, 4.8 | 28,403, 44,618: the latter grows |

The model takes it that a partial device carries every revocation. Only how long that takes is measured.

## The first design

**The results from here on are of the first design.** No fleet of this size has been run on [the present one](../README.md). The full reports are in this folder at commit `af4eb1e`, and the links in the first table lead to each run's plot.

**The largest real run had 4,000 devices on 100 virtual machines. The run of 40,000 on 1,000 did not take place:** the
machines did not come up in the time there was. What is said below of 40,000 and more comes from a simulation.

[docs/fleet.md](../../../docs/fleet.md) explains the schedule, the ideal and the checks. Every device is a `meetsync` process that
starts with 3 million facts. Each schedule is 4 hours long, and was played once, in 10 to 12 minutes.

![The share of 4,000 devices that refuses each stolen key, in the run and in the ideal](100-machines/spreading.svg)

| | target | [100 machines](100-machines/spreading.svg) | [10 machines](10-machines/spreading.svg) | [1 machine](1-machine/spreading.svg) | [a real trace](trace/spreading.svg) |
| --- | --- | --- | --- | --- | --- |
| commit | | `4bf7b3e` | `4bf7b3e` | `499a6a3` | `b029ff3` |
| devices | | 4,000 | 400 | 2,000 | 217 |
| power cuts, partitions | | 6, 1 | 2, 1 | none | none |
| meetings held | | 89,838 | 7,841 | 46,658 | 1,191 |
| promises broken | 0 | 0 | 0 | 0 | 0 |
| pairs no later than the ideal | 99.9% | **99.618%** of 33,027 | 99.910% of 3,344 | 100% of 16,819 | 100% of 343 |
| the same, against an ideal in which nothing failed | | 88.2% | 59.0% | 100% | 100% |
| meetings with twice the floor that finished | 99% | 99.902% | 99.958% | 99.983% | 100% |
| round trips to revocation: p50, p99, max | | 1.84, 2.28, 3.48 | 1.84, 2.50, 3.24 | 1.76, 2.48, 9.36 | 1.76, 2.64, 2.68 |
| floors to sync 100+ facts: p50, p99 | | 1.37, 1.91 | 1.38, 2.41 | 1.37, 2.08 | 1.32, 1.87 |
| median bytes: nothing to exchange; 100 to 299 facts | flat | 1,226; 30,691 | 989; 32,293 | 1,414; 31,354 | |
| processor time on each side of a meeting | flat | 26.4 ms | 31.4 ms | 24.0 ms | 44.6 ms |
| a device's own memory at the end: mean, most | | 8.7, 12.0 MiB | 8.4, 11.8 MiB | 8.5, 12.3 MiB | 4.8, 11.5 MiB |
| largest history of a 40-device machine | 50 KB | 35.6 KB | 28.1 KB | | |

The 10 and the 100 machines had 1 core and 4 GiB each. Their speeds differ, and their traffic went through tunnels that cost
processor time. The single machine has 32 cores and was about 90% busy, mostly with other work, so its times are on the high side.

The first two schedules had been played once before, at `499a6a3`, with the same faults. Those reports are in this folder at commit `1911a12`.

| then; now | 100 machines | 10 machines |
| --- | --- | --- |
| pairs no later than the ideal | 99.951%; **99.618%** | **99.820%**; 99.910% |
| round trips to revocation: p99 | 1.94; 2.28 | 2.41; 2.50 |
| the same: max | 9.64; 3.48 | 2.74; 3.24 |
| processor time for a meeting, ms: on each device | 15.8; 26.4 | 23.0; 31.4 |
| the same, in the lab | 10.3; 17.9 | |

The lab's own time rose by the same 1.7 times, so the second set of machines was probably slower, and the two are not a fair comparison of speed.
The first run on 10 machines also reported a broken promise, which was [the judge's mistake](../../decisions/fleet.md#who-decides-when-a-meeting-starts).

## The misses

- **126 pairs were late on 100 machines**, where the target allows 33. For 80 the ideal's meeting never got a link, and for 39 its carrier was late itself.
  Of the 77 meetings without a link, 76 were between machine 49 and the other side of the partition, and all fell in the minute after it was healed.
  So that machine probably stayed cut off for longer, but we did not confirm it. They count as misses, and the run was not repeated.
- The other 7, and all 3 on 10 machines, had a carrier whose own meeting was still under way. Links came up as much as 5.6 s late.
- **A piece of the flood outlives its revocation**, since in that design [a piece too small to look like a flood travelled](../../decisions/floods.md#limits). The average
  device ended with 576 of the million facts among 4,000 devices (363 in the first run), 955 among 2,000 and 3,105 among 400.
  The flood is a mild test here: its thief has only a few meetings before it is revoked.
- A device's own memory rose from 1.6 to 8.7 MiB and had not levelled off. Its caches were still filling: [over 8,000 meetings](../../decisions/budget.md#does-memory-level-off) it stays at 13 to 16 MiB from the 250th on.

## How many one machine holds

5,000 devices ran together, with no backlog, flood or misses: 7,364 meetings, 1.4 MiB each. No more were tried, since the machine was shared.
The lab keeps 2 files open for each device, and a device takes 2 to 3 process ids with its watcher. So the first limits
are that machine's settings: 20,000 open files at about 8,000 devices, then 32,768 process ids at about 10,000.
With those raised, its 125 GiB would hold about 14,000 at 8.5 MiB each. These three are extrapolated.

## Simulation

A week each, with the costs measured in the first run on 100 machines: 125 ms + 1.34 ms a fact on the standard link, 335 ms + 4.9 ms on the weak one.

| hours for a revocation to reach (median of 64; slowest) | 50% | 99% | all |
| --- | --- | --- | --- |
| [40,000 devices](forecast/40000-devices.svg) ([every figure](forecast/40000-devices.txt)): those always on | 2.4; 3.0 | 4.8; 5.4 | 18.1; 22.2 |
| with those that are off for days | 2.5; 3.0 | 43.8; 45.0 | 74.1; 78.8 |
| [400,000 devices](forecast/400000-devices.svg): those always on | 3.1; 4.1 | 5.5; 6.5 | 28.4; 33.4 |
| with those that are off for days | 3.1; 4.1 | 44.5; 45.3 | 78.1; 82.2 |

The backlog stops shrinking between these rates of new facts a day. The target is 20,000.

| 40,000 devices, those always on | the median device | the slowest 1% |
| --- | --- | --- |
| standard link | 112,000 to 160,000 | 28,000 to 40,000 |
| 30% weak links | 80,000 to 112,000 | 20,000 to 28,000 |
| weak link | 28,000 to 40,000 | **7,000 to 10,000** |

So on weak links alone the least active devices fall behind at today's rate. They still get revocations, which cross first.
Every device must get every fact, so a larger fleet raises none of these limits: 400,000 devices keep up with 20,000 facts a day, and not with 200,000.
These figures depend on the model of who meets whom, which is invented, far more than on meetsync.

The model's forecasts for three real runs, each with the costs of another run:

| forecast, measured | meetings cut | facts a meeting | backlog at the end | pairs reached |
| --- | --- | --- | --- | --- |
| 100 machines, the first run | 3.3%, 3.5% | 130, 139 | 1,922, 1,928 | 33,331, 33,097 |
| 1 machine | 2.9%, 3.3% | 124, 144 | 1,748, 1,717 | 16,826, 16,831 |
| the trace | 7.8%, 5.9% | 225, 196 | 7,105, 7,229 | 343, 401 |

## The commands

They are as they were run, at the commits above. [docs/fleet.md](../../../docs/fleet.md) has today's.

```sh
lab="meetsync-lab fleet"    # as of af4eb1e: the schedule is harder now, and the report has another layout
$lab generate --devices 2000 --out 2000.jsonl && $lab run 2000.jsonl --max-rate 100 --out 1-machine
$lab trace workplace.csv --from 25 --out trace.jsonl && $lab run trace.jsonl --max-rate 100 --out trace

$lab generate --devices 4000 --out 4000.jsonl                                  # 400 for 10 machines
$lab play 4000.jsonl --hosts hosts --index "$index" --out out --start "$time"  # on each machine
$lab check 4000.jsonl histories --partition 50@263-419 --out 100-machines      # 5@263-419 for 10

$lab generate --devices 5000 --hours 0.25 --flood 0 --out all.jsonl && grep -v '"share"' all.jsonl > 5000.jsonl
$lab run 5000.jsonl --max-rate 100 --out 5000

git show 1911a12:results/fleet/100-machines/report.json > first.json; costs="--costs first.json"
$lab simulate $costs --links standard,weak,mixed --out forecast/40000-devices \
  --rates 5000,7000,10000,14000,20000,28000,40000,56000,80000,112000,160000
$lab simulate $costs --devices 400000 --rates 20000,200000 --out forecast/400000-devices
$lab calibrate 2000.jsonl 1-machine/report.json $costs
```

Power was cut, with unsynced writes lost, on machines 37, 3, 0, 71, 52 and 88 of the 100 (at 113, 163, 213, 393, 458 and 473 s) and on 3 and 8
of the 10 (173 and 443 s). All but 88 ran the command again 5 to 40 s later. The partition was healed between 418 and 419 s; the surge peaks at 412.

The trace is the SocioPatterns workplace of 2015 (M. Génois and A. Barrat, EPJ Data Science 7, 11, 2018; CC0), with contacts cut to 3 s. It is not in this repository.
