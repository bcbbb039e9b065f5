# The whole fleet a third time: 40,000 devices on machines with room

## The question

**Do 40,000 real processes pass [all six checks](../../docs/fleet.md#what-is-checked) on the code that ended the work on speed, on machines that stay unsaturated? And do partial devices answer rightly for other regions at this size, beside a tenth of devices on release 0.3.0?**

[The second run](whole-fleet-again.md) missed three checks, and its last quarter ran on busy machines. It had none of the later work on heads, on removals or on the first flight.
One machine cannot answer. The devices need about 450 GB of memory, and it has 125. In a fleet of 4,000 the live flood reaches 3% of the devices, where it reached 94% at full size, and few meetings carry several revocations.

## The plan

The schedule, seed, floods, faults and limits are those of the second run. So are the machines: 125 of 4 cores, the fewest whose disks hold the devices.
That run's end needed 160 cores for each 100 meetings a second. So this one plays more slowly: each machine dials at most 2.5 meetings a second, in place of 4.

## The answer

**No: four of the six checks hold.** No answer was found wrong, no fact was lost, no promise was broken, and no device logged a warning. Check 5 missed by a factor of two. Check 6 missed by 0.008 points in its answers, and met its half about removals.
Partial devices gave no answer that was found wrong. But the lab judges only answers about stolen keys and scripted rosters, and only counts the refusals of the other questions.

**The machines had room, but not throughout.** The median one was 34% busy. After the surge, from 2,588 to 2,960 s, 15% of the samples were over 80% busy.

The run was played once. [Where its time went](../results/where-the-time-goes.md) has a page of its own, and [the results](../../bench/results/fleet/0-whole-fleet) have the summary and the report, without its list of each device's junk. The histories have 699 MB, and are not kept.

## The run

    EARLIER=meetsync-0.3.0 scripts/fleet-kit KIT PROGRAMS HOSTS 2.5 --earlier 0.1 --new 0.005 --partial-regions 2 --busy-hours 1
    meetsync-lab fleet check KIT/scenario.jsonl histories --partition 75@586-918 --hours 0-4 --out report    # and 4-6

It played `bfbd09b2`. The lab had one later change, which switches off the ballast of 0.3.0. **That lab still counted a meeting as complete while heads of other scopes were left,** which flatters check 3 for the partial devices, who are in about a tenth of the meetings.
The later fixes of bugs 3, 13, 7201, 8903 and 11910 have not run at this size.

Five hours of the schedule took 3,455 s. Fifty machines were cut off from 586 to 918 s. Eight lost power at 1,622 s, the peak of the surge, and eight at 1,751 s. One was frozen at 2,588 s, and then destroyed. No upgrade was cut short this time.
It cost 601 core-hours. Before it, 240 devices played the same faults on one machine with no violation, and one machine's 320 devices were set up at full size.

| check | the second run | four hours | the busy hour | target |
| --- | --- | --- | --- | --- |
| 1. violations; answers checked | 0; 4,229,939 | 0; 4,360,090 in all | 0 | 0 |
| 2. pairs no later than the ideal; cut-off devices aside | **99.86%; 99.89%** | 99.98%; 99.996% | 99.98%; 100% | 99.9%; 99.99% |
| 3. finished, given twice the floor | 99.04% | 99.70% | 99.15% | 99% |
| 4. answered when due | 99.97% | 99.98% | 99.99% | 99% |
| 5. round trips for the slowest 1%: between upgraded devices; all | **12.4; 13.3** | **4.07; 4.07** | **4.50; 4.54** | 2; 4 |
| 6. answered for another team | **98.86%** | **99.492%** | **99.25%** | 99.5% |
| 6. removals no later than the ideal | **81.0%** | 99.68% | 99.91% | 99% |
| round trips for the median revocation | 1.92 | 1.04 | 1.22 | |
| processor time for each side of a meeting; facts moved | 114 ms; 257 | 127 ms; 329 | 263 ms; 781 | |
| the live flood: devices reached; share of all airtime | 94%; 31% | 94%; 36% | | |

The second run had other old devices and busier machines, so its column is no measure of the code alone.

Two meetings were lost with no machine at fault. Each overlapped or just preceded a scheduled kill of one side. 22 pairs were late although their meeting was held with a carrier. Those were not traced one by one.

| seconds | busy: median; 90% under | round trips: median; slowest 1% | answered for another team, % |
| --- | --- | --- | --- |
| to 586 | 21; 37 | 0.80; 1.97 | 99.72 |
| to 918: the partition | 25; 43 | 0.83; 1.92 | 99.66 |
| to 1,622: the surge | 26; 47 | 0.91; 2.29 | 99.54 |
| to 1,900: power cuts and rejoins | 30; 50 | 0.99; 3.00 | 99.41 |
| to 2,588 | 32; 63 | 1.08; 3.41 | 99.38 |
| to 2,960 | 62; 85 | 1.34; 5.68 | 99.29 |
| to the end: the busy hour | 57; 78 | 1.22; 4.56 | 99.25 |

## Why it missed

### Check 5: many keys, and a listener's work beside the flood

These are all five hours on the standard link, where the recording machine was under half busy. Each cell has the median and the slowest 1%, in round trips.

| keys carried | 1 | 2 or 3 | 4 or 5 | 6 to 10 | more |
| --- | --- | --- | --- | --- | --- |
| without the live flood | 0.85; 1.88 | 0.91; 2.24 | 1.00; 2.64 | 1.17; 3.02 | 2.18; 7.45 (67 meetings) |
| beside it | 0.92; 2.29 | 1.00; 2.73 | 1.03; 3.13 | 1.15; 3.99 | 2.18; 6.33 |

**So on quiet machines the figure is about 3, and not 2.** Up to ten keys now usually cross in the first flight. More need a second, which is at the limit of 2 by itself.

The rest is the taker's own work. Where the taker had dialed, the slowest 1% took 2.45 round trips, and its computing at most 8.5 ms in 99% of the meetings. Where it listened, they took 3.50, and the computing 33 ms.
In six slow meetings that were read, the taker computed for 65 ms before the revocation was in force, each beside the live flood. **What it computes then was not traced.** The histories have no profile, and the row `late` is the place to look.
**A later profile of that row found no such work:** [the timing counted waits as computing](../bugs/bug-13200-waiting-is-timed-as-computing.md). So the figures for computing in this section are too high.

### Check 6: devices that have not finished a meeting

The lab notes the start of each run of refusals about other teams. Of about 116,000 such notes, 63% were by whole devices whose meetings had not settled the answer, 33% by new devices that had not caught up, and 3% by partial devices, which are 8% of the fleet.
The share of refusals grew with the flood, from 0.28% to 0.75%. `not_kept` was rare, since no device ran 0.2.0.

## What we guessed wrong

- That the cheaper junk fact would lower a meeting's processor time. It rose, since more junk now crosses in a meeting: 48 GB of the live flood, where it had been 29.
- That `late` on one machine, at 2.7 round trips, would foretell the fleet. It does for quiet machines, but the busiest seventh of the meetings make four fifths of the slowest 1%.
