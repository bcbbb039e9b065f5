# The results of release 0.2.0

This is the page of results as that release had it. [The current page](../../../bench/results/README.md) has the latest release.

The speed and costs of `215e0d4c`, beside 0.1.0 (`867e3b94`). **It meets 23 of 53 targets.** Nothing ran on a phone or a radio.

Devices are real processes with 3 million facts each. A cell is the median of its runs, with their range in brackets. It is **bold if any run missed** the target. The limit is our estimate of what the link and the hardware allow.
"Runs" counts them and names [the machine](#how-it-was-measured). Where it has two entries, the second is for 0.1.0.
The journal has the reasons for the misses, [in revocations](../../../journal/decisions/slowest-percent.md#every-row) and [in costs](../../../journal/decisions/cost-of-a-meeting.md#every-row).

## Revocations

Round trips from link-up until a carried revocation is durable and in force, **for the slowest 1% of meetings.** The standard link has 1,000 kbit/s and a round trip of 50 ms, and the weak one 250 kbit/s and 120 ms.
[A phone's flash](../../../docs/scenarios.md#how-it-runs) adds 10 ms to each fsync.

![Each revocation's time over its target, for this commit and 0.1.0](revocations.svg)

| round trips | measured | median meeting | 0.1.0 | limit | target | runs |
| --- | --- | --- | --- | --- | --- | --- |
| `meetings` | **1.05 (1.01 to 1.09)** | 0.86 | 1.34 (1.29 to 1.42) | 0.54 | 0.8 | 3 on A |
| `meetings`, on a phone's flash | **1.23 (1.21 to 1.31)** | 1.00 | 2.39 (2.39 to 2.42) | 0.74 | 1.1 | 3 on A |
| `meetings-weak` | **1.03 (1.01 to 1.05)** | 0.87 | 1.27 (1.25 to 1.32) | 0.54 | 0.9 | 3 on A |
| `week-behind` | **0.87 (0.86 to 0.89)** | 0.82 | 1.13 (1.08 to 1.17) | 0.54 | 0.8 | 2 on A; 2 on B |
| 25 at once | **2.52 (2.49 to 2.55)** | 2.02 | 2.90 (2.84 to 2.95) | 1.8 | 2.1 | 2 on A; 2 on B |
| 200 at once | **7.10 (7.05 to 7.14)** | 4.99 | 8.00 (7.68 to 8.33) | 3.8 | 4.5 | 2 on A; 2 on B |
| 300 at once | **8.84 (8.16 to 9.52)** | 6.13 | 21.1 (19.6 to 22.6) | 4.9 | 6.5 | 2 on A; 2 on B |
| beside `floods` | 2.30 (2.10 to 2.50) | 0.79 | 12.2 (12.1 to 12.2) |  | 4 | 2 on A; 2 on B |
| beside `harder-floods` | **4.63 (4.44 to 4.82), [1 failed](#how-it-was-measured)** | 0.88 | 5.65 (5.30 to 6.00), [1 failed](#how-it-was-measured) |  | 4 | 2 on A; 2 on B |
| beside the worst saved flood, simulated | 1.81 |  | 25.8 |  | 8 | 3 on A |
| in the first meeting after a start | 0.99 (0.94 to 1.03) | 0.80 | 2.41 (2.31 to 2.51) |  | 1.5 | 2 on A; 2 on B |
| during a merge | 1.25 (1.23 to 1.27) | 0.80 | 2.84 (2.74 to 2.94) |  | 1.5 | 2 on A; 2 on B |
| during a backlog from another peer | **1.38 (1.19 to 1.57)** | 0.89 | 1.21 (1.12 to 1.29) |  | 1.5 | 2 on A; 2 on B |
| 200 carriers at one depot | **7.35 (6.46 to 8.24)** | 3.83 | 30.3 (25.8 to 34.7) |  | 8 | 2 on A; 2 on B |

- The first nine rows are [scenarios](../../../crates/meetsync-lab/README.md#the-scenarios), with shorter gaps, no audits, and at most 300,000 junk revocations.
- A run has about 350 samples in the first three rows, and 200 in the last. The others have under 100, so their slowest 1% is the single slowest.
- The worst flood is a replay of what [the last search](../../../journal/decisions/flood-search.md) found, and no new search.
- The 200 carriers call a depot of 4 cores at once. They and the depot hold 100,000 facts, to fit on the disk.

## Costs

The device that is measured has 4 cores, unless the row says otherwise.

![Each cost over its target, for this commit and 0.1.0](costs.svg)

### Meetings

|  | measured | 0.1.0 | limit | target | runs |
| --- | --- | --- | --- | --- | --- |
| a sync of 100 or more facts, in floors | 1.29 (1.28 to 1.29) | 1.30 | 1 | 1.3 | 3 on A |
| a sync on a phone's flash, in floors | **1.42 (1.41 to 1.44)** | 2.01 (2.00 to 2.01) | 1 | 1.4 | 3 on A |
| a sync on the weak link, in floors | 1.27 | 1.27 | 1 | 1.3 | 3 on A |
| an idle meeting, bytes | 2,496 | 2,496 |  | 2,500 | 3 on A |
| a meeting of 0 facts, CPU ms | **3.47 (2.66 to 3.75)** | 3.04 (2.51 to 3.62) | 1 | 2 | 3 on A |
| a meeting of 30 facts, CPU ms | **12.6 (11.9 to 12.9)** | 12.2 (12.0 to 18.6) | 2 | 6 | 3 on A |
| a meeting of 300 facts, CPU ms | **52.3 (49.5 to 55.9)** | 66.5 (61.6 to 92.8) | 10 | 28 | 3 on A |
| a meeting of 300 facts, fsyncs | 6 | 42 | 1 | 6 | 3 on A |
| a depot's core, meetings a second | **39.9 (34.7 to 45)** | 28.9 (26.7 to 31) |  | 100 | 2 on A; 2 on B |
| a depot's core, CPU ms a meeting | 25.4 (22.1 to 28.7) | 34.4 (31.9 to 36.9) |  |  | 2 on A; 2 on B |
| a week's backlog, s | **7.85 (6.72 to 9.08)** | 19.0 (18.9 to 20.3) | 1.1 | 3 | 3 on A |
| a week's backlog on a phone's flash, s | **9.17 (8.84 to 9.29)** | 48.5 (41.1 to 53.5) | 1.1 | 4 | 3 on A |
| a week's backlog on one core, s | **15.6 (13.2 to 16.8)** | 23.3 (22.9 to 30) | 4.2 | 8 | 3 on A |

- A sync is the median meeting. Its floor is two round trips, and the airtime of 122 bytes of keys and signatures for each fact.
- A meeting's CPU and fsyncs are those of both sides, until they are idle again.
- The depot serves 60 devices at once, on standard links. Each brings 5 facts and takes about 295.
- A week's backlog is 140,000 facts, in one meeting on a link that is not slowed.

### A device

|  | measured | 0.1.0 | limit | target | runs |
| --- | --- | --- | --- | --- | --- |
| a start and its first meeting, ms | **78.8 (62.5 to 83.2)** | 504 (243 to 624) | 15 | 60 | 3 on A |
| a start until idle, CPU ms | 134 (130 to 147) | 698 (507 to 937) |  |  | 3 on A |
| a cold start and its first meeting, ms | 524 (470 to 528) | 1,378 (980 to 1,478) |  |  | 3 on A |
| a cold start and its first meeting, MiB read | **17.6** | 99.1 (98 to 106) | 4 | 16 | 3 on A |
| a cold start until idle, MiB read | **88.9** | 182 | 4 | 16 | 3 on A |
| a question to the library, CPU µs | 4.25 (3.57 to 5.51) | 43.8 (37.8 to 73) | 5 | 20 | 3 on A |
| a question by the local API, CPU µs | **159 (148 to 191)** | 276 (211 to 306) | 25 | 60 | 3 on A |
| `status` after new facts, ms | 7.71 (6.09 to 7.73) | 76.7 (74.6 to 105) |  |  | 3 on A |
| the whole folder, bytes a fact | **313** | 317 | 122 | 260 | 3 on A |
| a phone that keeps the busiest region, MB | 95.5 |  |  | 100 | 1 on C |
| a phone that keeps a usual team, MB | **46.7** |  |  | 30 | 1 on C |
| a phone that keeps the busiest team, MB | **62.6** |  |  | 30 | 1 on C |
| a radio's day, simulated, meetings | 1,720 |  |  | 3,000 | 1 on C |
| a radio's day, simulated, MB | 11.5 |  |  | 15 | 1 on C |

- The first meeting brings 300 facts. For a cold start the whole folder leaves the page cache, and the kernel's readahead counts as read.
- The question is "may this key act for that team?", about 5,000 keys. The library has been asked each before, and the API has not.
- A folder counts with the second copy of the revocations, and the 21 MB of room that is kept for them. A team's target leaves that room out, and without it the usual team meets it. The lab's world is kind to packing, since a team's rosters list the same members.
- The radio is that of one device in a team of 13, while the network signs 20,000 facts a day that pack well. It is the library on a virtual clock: [real daemons with a root's rosters took more](../../../journal/decisions/radio-budget.md#figures).

### Jobs on a whole store

|  | measured | 0.1.0 | limit | target | runs |
| --- | --- | --- | --- | --- | --- |
| filling an empty device by a meeting, s | **103** | 206 | 24 | 55 | 1 on A; 1 on B |
| `provision`, s | **78.8** | 256 | 24 | 45 | 1 on A; 1 on B |
| `import`, s | **106** | 261 | 24 | 55 | 1 on A; 1 on B |
| `audit`, s | **45.2** | 82.0 | 24 | 40 | 1 on A; 1 on B |
| `export`, s | 14.9 | 72.2 | 8 | 15 | 1 on A; 1 on B |
| `compact` with nothing to drop, s | 5.96 | 352 |  | 45 | 1 on A; 1 on B |
| `compact` after 50 revocations, s | **60.1** | 369 | 8 | 45 | 1 on A; 1 on B |

### Memory

All but the first row are peaks. The program's own code is not counted.

| MiB | measured | 0.1.0 | target | runs |
| --- | --- | --- | --- | --- |
| idle, after a backlog | 12.2 (11.9 to 12.9) | 12.4 (12.2 to 12.4) | 16 | 3 on A |
| a week's backlog | 37.0 (36.9 to 37.8) | 21.7 (20.8 to 23.1) | 64 | 3 on A |
| filling an empty device | 40.9 | 25.6 | 64 | 1 on A; 1 on B |
| `provision` | 51.3 | 65.6 | 64 | 1 on A; 1 on B |
| `import` | 44.6 | 71.0 | 64 | 1 on A; 1 on B |
| `audit` | 61.0 | 167 | 128 | 1 on A; 1 on B |
| `export` | 39.3 | 27.1 | 64 | 1 on A; 1 on B |
| `compact` with nothing to drop | 14.8 | 35.5 | 64 | 1 on A; 1 on B |
| `compact` after 50 revocations | 58.2 | 88.3 | 64 | 1 on A; 1 on B |

## Against negentropy

[Negentropy](https://crates.io/crates/negentropy) is a well-known way to sync sets. Both run on the same stores and the standard link, until both sides hold everything, verified and on disk.
**Packing the facts is much of our lead,** so "packed" is negentropy with our packing. It has no handshake or encryption, and its index is built beforehand.
Our CPU is that of both whole daemons, and its CPU only that of the threads that reconcile and store. In a run, each figure up to 300 facts is the median of three meetings.

![Seconds to sync, against negentropy](negentropy.svg)

| meetsync; negentropy; packed | s | KB | CPU ms |
| --- | --- | --- | --- |
| 0 recent | 0.06; 0.08; 0.08 | 2.50; 0.34; 0.34 | 6.72; 26.4; 26.4 |
| 30 recent | 0.17; 0.42; 0.37 | 8.07; 26.6; 19.3 | 20.6; 50.1; 36.1 |
| 300 recent | 0.48; 1.70; 1.11 | 48.5; 186; 112 | 114; 254; 104 |
| 3,000 recent | 3.86; 11.3; 5.38 | 453; 1,383; 645 | 1,238; 2,502; 794 |
| 0 scattered | 0.06; 0.08; 0.08 | 2.50; 0.34; 0.34 | 6.80; 25; 23.8 |
| 30 scattered | 0.17; 0.62; 0.57 | 8.12; 47.8; 40.5 | 21.1; 69.2; 59.5 |
| 300 scattered | 0.49; 3.45; 2.86 | 49.2; 396; 322 | 130; 308; 169 |
| 3,000 scattered | 3.95; 25.4; 19.4 | 460; 3,111; 2,378 | 1,258; 2,533; 996 |

Runs: 2 on A.

## Whole fleets

[The lab](../../../docs/fleet.md#what-is-checked) plays a schedule of meetings, and holds it against an ideal in which every meeting passes the news on. Misses are bold.

### 40,000 devices on 150 machines

At `e4c17e1a`. One run, with 3 million facts on each device, two floods, a partition, 20 power cuts and one machine destroyed. **It missed three of five checks.** Each virtual machine had 2 cores for 267 devices and its own network tunnels, and such machines differ in speed by up to 2 times. They were saturated in the last fifth of the run, which has 99% of the late pairs. Beside the flood that is never revoked, two checks miss on quiet machines too: see [the reasons](../../../journal/decisions/whole-fleet.md). Of the violations, [59 were the lab's fault and 2 cost airtime](../../../journal/checks/the-fleets-61-alarms.md). [All its figures and plots](../../../bench/results/fleet/1-whole-fleet).

- Devices: 40,000. Machines: 150. Meetings: 917,629, in 1,384 s.
- **Violations of a promise: 61, with 2,500,602 answers checked.**
- Round trips for the median revocation: 3.07.
- **802,975 of 829,680 (96.781%) (device, revocation) pairs were no later than the ideal; the target is 99.9%.**
- **802,858 of 829,362 (96.804%) were, cut-off devices aside; the target is 99.99%.**
- **781,129 of 834,762 (93.575%) meetings that had twice the floor finished; the target is 99%.**
- 9,279,291 of 9,292,765 (99.855%) times a device that had met a witness answered for its team; the target is 99%.
- **Round trips for the slowest 1% of revocations between upgraded devices: 62.58; the target is 3.**
- **The same, whatever their releases: miss; the target is 4.**

![40,000 devices on 150 machines](../../../bench/results/fleet/1-whole-fleet/each-revocation.svg)

### 3,000 devices on one machine

At `e4c17e1a`. One run, with 3 million facts on each device and two floods, on 8 shared cores and under a profiler. [The run before it](../../../journal/decisions/larger-fleet.md#the-run-of-3000), of an earlier build, missed three checks. [All its figures and plots](../../../bench/results/fleet/2-one-machine).

- Devices: 3,000. Machines: 1. Meetings: 17,396, in 1,169 s.
- Violations of a promise: 0, with 123,727 answers checked.
- Round trips for the median revocation: 0.79.
- 6,875 of 6,875 (100.000%) (device, revocation) pairs were no later than the ideal; the target is 99.9%.
- 6,846 of 6,846 (100.000%) were, cut-off devices aside; the target is 99.99%.
- 15,235 of 15,247 (99.921%) meetings that had twice the floor finished; the target is 99%.
- 461,760 of 462,148 (99.916%) times a device that had met a witness answered for its team; the target is 99%.
- Round trips for the slowest 1% of revocations between upgraded devices: 2.56; the target is 3.
- The same, whatever their releases: 2.60; the target is 4.

### 240 devices on 4 machines

At `e4c17e1a`. The rehearsal for 40,000: one run, with 100,000 facts on each device, two floods, a partition, a power cut and one machine destroyed. All 11 late pairs were of devices whose own admin was revoked. [All its figures and plots](../../../bench/results/fleet/3-rehearsal).

- Devices: 240. Machines: 4. Meetings: 1,152, in 247 s.
- Violations of a promise: 0, with 7,993 answers checked.
- Round trips for the median revocation: 1.01.
- **1,845 of 1,856 (99.407%) (device, revocation) pairs were no later than the ideal; the target is 99.9%.**
- 1,782 of 1,782 (100.000%) were, cut-off devices aside; the target is 99.99%.
- 774 of 775 (99.870%) meetings that had twice the floor finished; the target is 99%.
- 4,585 of 4,611 (99.436%) times a device that had met a witness answered for its team; the target is 99%.
- **Round trips for the slowest 1% of revocations between upgraded devices: 4.49; the target is 3.**
- **The same, whatever their releases: 4.49; the target is 4.**

### A simulated week of 40,000 devices

At `e4c17e1a`. It runs none of the library, and has no floods, thieves or failures. Its costs are those of the run of 40,000, in which [it expects 4% too many pairs reached](../../../journal/decisions/whole-fleet.md#calibration). The fleet keeps up with 20,000 new facts a day, and not with 200,000. [All its figures and plots](../../../bench/results/fleet/4-forecast-40000).

- Hours for the median revocation to reach the 34225 devices always on: 50% in 2.4, 99% in 4.8, all in 18.1.
- Hours for the median revocation to reach the 40000 devices in all: 50% in 2.5, 99% in 43.8, all in 74.1.

### A simulated week of 400,000 devices

At `e4c17e1a`. The same model and costs, and again 20,000 facts a day in all. No fleet of this size has run. [All its figures and plots](../../../bench/results/fleet/5-forecast-400000).

- Hours for the median revocation to reach the 342253 devices always on: 50% in 3.1, 99% in 5.5, all in 28.4.
- Hours for the median revocation to reach the 400000 devices in all: 50% in 3.1, 99% in 44.5, all in 78.1.

## Checks

| check | commit | size | result |
| --- | --- | --- | --- |
| [the history checker](../../../journal/checks/last-check-of-0.2.0.md) | `215e0d4c` | 5 fleets, 952,219 requests, 2,468 faults | no violation. 6 devices needed an operator, under limit C |
| [its drills: requests, conversion and compaction](../../../journal/checks/last-check-of-0.2.0.md) | `215e0d4c` | 20 kills each | no violation |
| [the fuzzers](../../../journal/checks/release-checks.md#on-the-last-code) | `215e0d4c` | 20 targets, 5 minutes of CPU each | no finding |
| [installing three ways, stores of formats 12 to 14, and the pages of 0.1.0](../../../journal/checks/release-checks.md#on-the-last-code) | `215e0d4c` | 8 checks, 91 small stores | **every store opened whole. One check then failed by its own race with a bulletin** |
| [the strict check](../../../journal/checks/last-check-of-0.2.0.md) | `215e0d4c` | 41 scenes and a fleet, 180,149 requests, 391 faults | no violation; 18 alarms under limits B, C and E |
| [the strict check's fleet with `never_restored`](../../../journal/checks/last-check-of-0.2.0.md) | `215e0d4c` | a fleet and 8 scenes, 104,436 requests, 288 faults | **2 violations: one meeting left 5 honest facts to the next (bug 1770). No wrong answer or loss** |
| [The simulator, on fresh seeds](../../../journal/checks/the-last-100000-seeds.md) | `215e0d4c` | 100,000 seeds | **16 failed: ten by four open bugs, one by a timeout with very small caps, and five by mistakes of the simulator. No wrong yes. One lost acknowledged facts, after five faults.** |
| [The simulator, on more fresh seeds with partial devices](../../../journal/checks/the-last-100000-seeds.md) | `215e0d4c` | 16,000 seeds | **3 failed, by two open bugs. No wrong answer.** |
| [the history checker, with handovers among partial devices](../../../journal/checks/partial-handovers.md) | `215e0d4c` | 2 runs, in which 6 handovers completed | **3 violations: two false refusals (bug 1850) and a mistake of the judge. No wrong yes or loss** |

## How it was measured

| machine |  |
| --- | --- |
| A | A virtual machine with 32 cores (AMD EPYC), 128 GiB and ext4, which ran nothing else. In rows with 3 runs, the two commits took turns. The others had fewer, for lack of time. |
| B | Another of that kind, an hour earlier. It has the slow rows of 0.1.0, so **those did not take turns** with this commit. |
| C | 4 cores of a busy machine, for bytes and counts only. |

```sh
git worktree add ../old 867e3b94
for checkout in ../old .; do python3 scripts/speed prepare $checkout; done
rm bench/results/runs.jsonl
for run in 1 2 3; do for checkout in ../old .; do
    python3 scripts/speed measure $checkout --machine A --record bench/results/runs.jsonl
done; done
python3 scripts/speed page    # needs matplotlib, and the commit and machines in bench/results/page.toml
```

That takes about two hours on 32 cores. `measure --help` lists the parts, for `--only`. Up to six of them run side by side, on cores of their own and one disk.
[runs.jsonl](runs.jsonl) has every run. Each checks what the devices come to hold, and what they answer. [The known issues](../../../README.md#known-issues) explain any failure.

- **`harder` failed** at `867e3b94`, on B: Failure: 1 VIOLATIONS: ['harder-floods-2, line 9: expected partial, but got cut: d6485 lacks 500073 facts, such as the enrollment of a key without a name by d2796']
- **`harder` failed** at `215e0d4c`, on A: Failure: 1 VIOLATIONS: ['harder-floods-2, line 9: expected partial, but got cut: d6485 lacks 500049 facts, such as the enrollment of a key without a name by d33']

The journal has [the runs of earlier commits](../../../journal/checks/speed-against-0.1.0.md), [older results](../../../journal/results/README.md), and what was timed only on earlier code:
[10 and 30 million facts](../../../journal/decisions/cost-of-a-meeting.md#ten-and-thirty-million-facts), and [the bindings and the console](../../../journal/decisions/starts-and-questions.md).
