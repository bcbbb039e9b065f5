# Earlier results

Measurements of earlier code, against their targets. [The README](../../README.md#how-fast) and [docs/costs.md](../../docs/costs.md) have the current figures. Each table names the commit that was measured, and nothing has been measured again since, unless a cell says so. Nothing was run on a phone or a radio.

[Against release 0.3.0](against-0.3.0.md) has every run of the work since that release, and a larger store. [The results of release 0.2.0](release-0.2.0/README.md) are kept as they were published. [The meeting against release 0.2.0](against-0.2.0.md) has the first figures of the work since that release. [Thirty million facts](thirty-million.md) ran once. [Where the time goes](where-the-time-goes.md) has the figures of 40,000 devices, [an earlier page](where-the-time-went.md) those of the run before, and [another page](backlogs.md) those beside a week's backlog.

**The fixes since `d65c0dc` have made some figures worse:** see [what they cost](cost-of-the-fixes.md), and [the checks against the frozen promises](promise-checks.md).
All the tables here are from before those fixes, also where a column says "now". The last commit before 0.1.0 whose speed and disk were measured is [`327838b7`](cost-of-the-fixes.md#again-at-327838b7). What later fixes cost is in their files in [the journal](../bugs/README.md), and was mostly not measured.

Unless it says otherwise, the devices are real processes with 3 million facts in each store, and a figure is the median of three runs. A target counts as met only if all three runs meet it.
The **standard link** has 1,000 kbit/s and a round trip of 50 ms, and the **weak link** 250 kbit/s and 120 ms. [docs/scenarios.md](../../docs/scenarios.md) and [docs/costs.md](../../docs/costs.md) define the figures.

The meeting was designed [three times](../README.md#the-three-designs). The first design (`7e9863d`) was fast, but [a thief could stall it](../decisions/blind-spots.md#what-broke-the-first-design). It is shown for comparison.

## Meetings

At `4d94faa`, on an idle machine ([every run, and the baseline's](release-check.md#scenarios)). The plain rows are by `scripts/compare play NEW OLD --quick --twelve`, which shortens the scenarios.
Rows marked † are the **worse of two runs** of `scripts/compare targets NEW`, beside [an earlier measurement](third-design.md#against-the-first-design) of the first design.
One later run of each command, at `391a7c8`, gave much the same.
Times are in round trips from the moment that the link comes up. The **floor** is our yardstick for a sync: two round trips, plus the airtime of each fact's new keys and signatures (122 bytes), which nothing can compress.

| | first design | now | target | |
| --- | --- | --- | --- | --- |
| **a device's revocation is in force, slowest 1%** | 1.89 | **1.03 (52 ms)** | 1.2 | met |
| the same on the weak link | 1.88 | 1.14 (137 ms) | 1.2 | met |
| the same for a device that is a week behind | 1.84 | 0.89 (45 ms) | 1.2 | met |
| a revocation by guardians, slowest † | 2.27 | 1.81 (91 ms) | 2 | met |
| up to 25 revocations at once, slowest † | 3.4 | 2.46 (123 ms) | 2 | **missed** |
| 200 at once, slowest † | 6.8 | 7.23 (362 ms) | 5 | **missed** |
| the revocation of a subkey of the own team, in a backlog, slowest † | 105 | 17.7 (885 ms) | 10 | **missed** |
| syncing 100 or more facts, in times the floor: median, slowest 1% | 1.27, 1.42 | 1.27, 1.43 | 1.3, 1.5 | met |
| the same on uneven traffic † | 1.33, 1.44 | 1.25 to 1.26, 1.37 | 1.35, 1.6 | met |
| a meeting with nothing to exchange † | 2.23, 1.5 KB | 2.17 (109 ms), 2.5 KB | 2.4, 2.5 KB | met |
| facts moved by a meeting that is cut after 3 s | 1,938 | 2,324 | 2,150 | met |
| the same on the weak link | 307 | 431 | 430 | **missed** in one run at `391a7c8` (428), as once at `c14ba37` (420) |
| a week's backlog on a fast link † | 7.4 s | 13.8 s | 9 s | **missed** |
| the same on 4 cores, beside the floods | 9.8 s | 16.0 s | 9 s | **missed** |
| scenarios, of twelve, with a violation | 5 | 0 | 0 | met, also [as written](release-check.md#the-twelve-as-written) |

On a machine that other work kept busy, the slowest 1% of revocations took [up to 5.2 round trips](release-check.md#the-twelve-as-written), and of syncs up to 4.2 times the floor. The medians hardly moved.

## Beside a thief

| | measured | target | | source |
| --- | --- | --- | --- | --- |
| a revocation beside four kinds of flood, slowest. One has 300,000 revocations, and the others a million facts each | 1.08 round trips (54 ms) | 8 | met | `4d94faa`, [`scripts/compare play NEW --quick --twelve`](release-check.md#three-versions-in-turn) |
| 300 honest facts beside those floods, slowest | 0.84 s; 1.2 s as written, on a busy machine | 2 s | met | the same |
| junk taken from a stolen device; from a stolen team's admin | 4.3 MB; 33.2 MB | 8; 64 | met | the same |
| memory beside 64 hostile peers: peak; idle afterwards | 47 MiB; 14 MiB | 64; 16 | met | `bec78ec`, [`meetsync-lab bench budget --only liars`](third-design.md#memory-after-64-hostile-peers) |
| a revocation beside the worst flood found, by 22 thieves | 24.7 round trips (1.2 s) | 8 | **missed** | `d196af2`, simulated by [`meetsync-sim floods`](release-check.md#the-flood-search) |
| the same, if the flooder is above the revoked key | 205 round trips (10 s) | 60 | **missed** | the same |
| 300 honest facts beside the worst flood found, by eight thieves with huge facts | not in four meetings | 2 s | **missed** | `0595522`, the same command |
| questions refused beside the worst flood found; the delay from thieves that are all revoked | 411; 6.3 round trips | 0; 0.5 | **missed** | `d196af2`, the same command |
| an honest revocation waits for a thief's commits, slowest | 43 ms | 100 | met | `8887622`, [`meetsync-lab bench thief`](bench/thief.md), one run |
| a question about another team, in times its usual 0.06 ms | 1.3 to 8 | 2 | **missed** | the same |
| a question about the thief's own team | up to 36 ms | twice the usual | **missed** | the same |
| the first question about a subkey with 70,000 live sponsors | 548 ms | 100 | **missed** | the same |
| the first question about a team whose stolen admin has spent its allowance on conflicts | 65 ms | 100 | met | `8887622`, [`meetsync-lab bench trust`](bench/trust.md), one run |
| the same for a stolen coordinator | up to 0.7 s | as without a flood | **missed** | [an earlier run](../decisions/verdicts.md#what-is-left) |

[The fix of bug 54](../bugs/bug-54-floods-hold-up-honest-facts.md#fix) has since brought the 205 round trips down to 48, and honest facts now cross beside every saved flood, though not always within 2 s.

## What a device costs

At `c14ba37`, by `scripts/costs measure CHECKOUT --facts 3000000` ([every run, and 10 million facts](costs.md)).

| | first design | now | target | |
| --- | --- | --- | --- | --- |
| disk, in bytes a fact (one run) | 477 | 233 (700 MB) | 240 | met |
| memory when idle after meetings | 10.1 MiB | 12.8 MiB | 16 | met |
| peak memory while an empty device catches up | 37.8 MiB | 23.3 MiB | 64 | met |
| written to flash in a day (one run) | 33.9 MiB | 28.4 MiB | | |
| a question | 0.072 ms | 0.043 ms | no slower | met |
| the same through the local API | 0.21 ms | 0.24 ms | no slower | **missed**, perhaps by noise |
| read from a cold disk by a first meeting: at 3 million facts; at 10 million | 69; 89 MiB | 15; 33 MiB | 16 | **missed** at 10 million |
| the CPU time of a meeting, in times that of checking its signatures: on loopback; on the standard link | 5.1; 7.5 | 4.4; 7.0 | 3; 4.5 | **missed** |
| meetings a second on one core of a depot | 34 | 42 | 68 | **missed** |
| catching up on a fast link, against the rate of checking signatures | 11 to 28% | 8 to 17% | 50% | **missed** |

## A whole fleet

These are of the **first design** (`4bf7b3e`), by `meetsync-lab fleet play`: one run of 4,000 devices on 100 virtual machines, through six power cuts and a partition ([details and commands](fleet/README.md)).
The planned run of 40,000 devices on 1,000 machines did not take place.

| | measured | target | |
| --- | --- | --- | --- |
| promises broken | 0 | 0 | met |
| a carried revocation is in force, slowest 1% | 2.28 round trips | | |
| revocations that came by the first meeting that could have brought them | 99.62% (99.95% at `499a6a3`) | 99.9% | **missed** |

In a simulation of 40,000 devices (`meetsync-lab fleet simulate`, with the costs of `499a6a3`), a revocation reaches half of them in 2.4 hours, and 99% of those that are switched on in 4.8.
If a quarter of a team can [overhear datagrams](datagrams.md), that is 2.7 hours. Both figures depend on an invented model of who meets whom, far more than on meetsync.

## Against negentropy

At `4d94faa`, by `meetsync-lab bench alternatives` on the standard link ([every run](release-check.md#negentropy-with-and-without-packing); [how it was kept fair](../decisions/budget.md#against-negentropy)).
The plot is of [one run of every size](bench/alternatives.md), at `d196af2` on a busy machine.

<img src="bench/alternatives.svg" alt="Time to sync: meetsync, negentropy, and negentropy with packed facts" width="720">

| 300 differing facts | meetsync | negentropy | negentropy with our packing | share of the lead that is packing |
| --- | --- | --- | --- | --- |
| the most recent | 0.48 s, 49 KB | 1.71 s, 187 KB: 3.6 times as long | 1.14 s, 113 KB: 2.4 times | 46% |
| scattered over the store | 0.48 s, 49 KB | 3.46 s, 396 KB: 7.2 times | 2.88 s, 323 KB: 6.0 times | 19% |

The lead has two sources. Meetsync finds the difference in fewer bytes, and it [packs each fact](../decisions/wire.md) by leaving out what the receiver already holds. The second is no merit of the sync,
so the benchmark also puts the same packing code behind negentropy, and tells that sender what its peer holds.
The larger a recent difference, the more of the lead is packing: 83% at 20,000 facts, where meetsync is only 1.3 times as fast as the packed rival. With nothing to exchange, negentropy sends a seventh of our bytes.

## Faults

The [history checker](../decisions/real-faults.md) and the [simulator](../decisions/faults.md) count broken promises, so their runs are told in the journal, with the bugs that they found.

## All the pages

| page | what it has |
| --- | --- |
| [cost-of-the-fixes](cost-of-the-fixes.md), [promise-checks](promise-checks.md) | what the fixes since `d65c0dc` cost; each check against the frozen promises |
| [costs](costs.md) | disk, memory and CPU with the packed store, and the meeting before and after it |
| [third-design](third-design.md) | the present meeting against the first and second designs; the twelve scenarios in full; hostile peers |
| [second-design](second-design.md), [first-design](first-design.md) | the earlier designs, as measured in their time |
| [bench/](bench/README.md) | the benchmarks' tables: budget, catching up, verdicts, a thief, and two rivals |
| [fleet/](fleet/README.md) | fleets on 1, 10 and 100 machines, and the forecast for 40,000 and 400,000 devices |
| [datagrams](datagrams.md) | how much sooner a revocation spreads by broadcast, in simulation |
| [floods/](../../crates/meetsync-sim/worst-floods) | the worst floods that still miss their targets, as input for `meetsync-sim floods --replay FILE` |
| [release-check](release-check.md) | the last long runs: real faults, the simulator, the flood search, the scenarios on three versions, the fuzzers and the platforms |
| [mutants](mutants.md) | what mutation testing found in the tests of the meeting |

The reports that the lab generates (`report.html` and `report.json`) are not kept here. Their figures and plots are.
