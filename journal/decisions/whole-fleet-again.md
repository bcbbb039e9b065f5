# The whole fleet again: 40,000 devices, with slack

## The question

**Do 40,000 real processes of 3 million facts pass [all six checks](../../docs/fleet.md#what-is-checked) on machines that are not saturated, through power cuts at the peak of the surge, a lost machine and a partition? Where does their time go, and what changes in an hour at 200,000 facts a day?**

[The first run](whole-fleet.md) missed three of five checks, mostly while its machines were over 95% busy. So it could not tell the product's share from the test's.

One machine cannot answer. The devices need 450 GB of memory, and it has 125. In a fleet of 4,000 a revocation goes round before the next is signed, so few meetings carry several. And only separate machines have a disk that loses power and a network that splits.

The fleet on one machine still misses the sixth check, so this run does not follow a pass there, and we expect it to miss that check too. It is for the table of where the time goes at full size, and for what only 40,000 show.

## The plan

| | the first run | this one | why |
| --- | --- | --- | --- |
| machines | 150 of 2 cores | 125 of 4 | In a rehearsal at the same load, the hosts kept up to half of the cores' time, and one of three machines of 3 cores was saturated. With more than 320 devices, a machine's disk of 8 GiB could fill |
| meetings a second, in all | 675 | 500 | The run must fit into an hour with its set-up |
| cores for each 100 of those | 44 | 100 | The first run's worst phase needed about 40 on the median machine, and machines differ in speed by up to 2 times |

We expect the median machine to be under half busy. The schedule, floods and faults are the first run's, with 20 removals from rosters and the busy hour added.

## The answer

**No.** No answer was found wrong, no fact was lost and no promise was broken. But checks 2, 5 and 6 were missed in the four hours, and check 3 too in the busy one.
Load explains most of the miss of check 2. Checks 5 and 6 miss on quiet machines too, and are the product's own. **The machines were not unsaturated throughout:** in the last quarter of the run, the median one was 78% busy, and a tenth were at about 95% or more.

The run was played once. [Where its time went](../results/where-the-time-went.md) has a page of its own. [The results](../results/fleet/40000-devices-second) have the summary, the report and [each machine's load](../results/fleet/40000-devices-second/machines.csv), and [the busy hour's](../results/fleet/40000-devices-second-busy-hour) are beside them. The histories have 695 MB, and are not kept.

## The run

    EARLIER=meetsync-077a285c scripts/fleet-kit KIT PROGRAMS HOSTS 4 --earlier 0.1 --new 0.005 --partial-regions 2 --busy-hours 1
    meetsync-lab fleet check KIT/scenario.jsonl histories --partition 75@363-571 --hours 0-4 --out report    # and 4-6

It played `dfa01dd8`. That has [the filter beside a flood](filter-of-the-tally.md), but not [lean devices](lean-devices.md), [revocations ahead of a commit](ahead-of-a-commit.md), the sending of removals first, or the later savings of processor time. None of those has run at this size.

Five hours of the schedule took 2,163 s. Outside the surge that is 12 times the real rate of 42 meetings a second, and within it 1.2 times. The machine that holds the larger flood had 8 cores.
Fifty machines were cut off from 363 to 571 s. Eight lost power at 1,017 s, the peak of the surge, and eight at 1,098 s. That cut short 5 of 380 upgrades. One machine was frozen at 1,620 s, so that its history could be copied, and then destroyed.
It cost 462 core-hours, of which a rehearsal on three machines took 2.4. Packed by zstd, the kit had 1.7 GB.
The rehearsal on one machine drew three alarms, since the judge did not know [a partial device's further orphans](../../docs/caps.md#unattached-revocations). It was changed before the run.

| check | the first run | four hours | the busy hour | target |
| --- | --- | --- | --- | --- |
| 1. violations; answers checked | **61**; 2,500,602 | 0; 4,229,939 in all | 0 | 0 |
| 2. pairs no later than the ideal; cut-off devices aside | **96.8%; 96.8%** | **99.86%; 99.89%** | **99.89%; 99.92%** | 99.9%; 99.99% |
| 3. finished, given twice the floor | **93.6%** | 99.04% | **95.8%** | 99% |
| 4. answered when due | 99.86% | 99.97% | 99.99% | 99% |
| 5. round trips for the slowest 1%: between upgraded devices; all | **62.6; cut first** | **12.4; 13.3** | **17.1; 17.8** | 2; 4 |
| 6. answered for another team | | **98.86%** | **98.78%** | 99.5% |
| 6. removals no later than the ideal | | **81.0%** | **79.3%** | 99% |
| round trips for the median revocation | 3.07 | 1.92 | 2.39 | |
| meetings that were cut | 13.1% | 7.6% | 16.6% | |
| meetings lost: a machine down, the partition, neither | 7,329, 1,487, 76 | 5,435, 1,599, 12 | 2,141, 0, 0 | |
| processor time for each side of a meeting; facts moved | 96 ms; 233 | 114 ms; 257 | 235 ms; 544 | |
| the median machine was busy | 73% | 47% | 74% | |

The two runs differ in their machines as well as their programs, so the first column shows no gain of the product. Over all five hours together, check 3 is missed with 98.6%.

There is no violation to trace, and no device logged a warning. The warning that a folder is a copy, which release 0.2.0 gives when the lab sets it up, was filtered out.
Of the 12 meetings lost with no fault, 9 were held, but one side could not be looked at afterwards. Each was just before a scheduled kill of a side. The other 3 were each with one of two very busy machines, and were not traced further.

### Load

**Such machines differ in speed by up to 2 times, and their network tunnels use their own cores.** Their hosts also kept 11% of the median machine's time, 26% or more of a tenth's, and 60% of one's. That **steal** counts as busy here.
Measured from outside, the median machine used 40% of its cores at 580 s and 46% at 1,240 s, and half of its memory.

| seconds | busy: median; 90% under | ms for a side | % beside the live flood | finished, % | round trips: median; slowest 1% |
| --- | --- | --- | --- | --- | --- |
| to 363 | 31; 70 | 62 | 0 | 99.90 | 0.9; 3.6 |
| to 570: the partition | 41; 78 | 100 | 8 | 99.66 | 1.0; 4.2 |
| to 650: healed | 49; 81 | 108 | 21 | 99.26 | 1.0; 5.0 |
| to 1,017: the surge | 37; 72 | 85 | 14 | 99.73 | 1.0; 5.1 |
| to 1,200: power cuts and rejoins | 45; 80 | 111 | 29 | 99.20 | 1.8; 9.2 |
| to 1,400: the surge's end | 39; 76 | 92 | 21 | 99.74 | 1.9; 7.3 |
| to 1,620 | 56; 86 | 146 | 39 | 98.97 | 2.1; 12.0 |
| **to 1,865** | 79; 95 | 245 | 77 | 95.85 | 2.4; 18.4 |
| **to the end: the busy hour** | 77; 94 | 236 | 85 | 96.13 | 2.3; 17.1 |

The last two columns, and the tables below, are between upgraded devices.

## Why it missed

### Check 5: many keys, the live flood, and then load

A meeting is as busy as the busier of its two machines, over the 5 s around link-up. These are the four hours.

| | without the live flood: round trips, median; slowest 1% | finished, % | beside it | finished, % |
| --- | --- | --- | --- | --- |
| under 50% busy | 0.9; 2.3 | 99.99 | 1.1; 3.9 | 99.09 |
| 50 to 80% | 1.1; 3.4 | 99.96 | 2.0; 4.9 | 98.83 |
| 80 to 95% | 1.9; 6.9 | 99.59 | 2.4; 8.7 | 97.13 |
| over 95% | 3.2; 27 | 96.98 | 3.7; 32 | 86.14 |

| keys carried, under 50% busy | 1 | 2 or 3 | 4 or 5 | more |
| --- | --- | --- | --- | --- |
| without the live flood | 0.85; 1.7 | 0.90; 2.2 | 1.8; 2.5 | 2.0; 3.3 |
| beside it | 0.91; 2.2 | 0.98; 3.5 | 1.9; 4.2 | 2.1; 4.3 |

**So with no load the figure would be about 4, and not 2.** Under half busy it is 3.6, but those meetings are mostly early ones with few keys. With under 2% steal and under 80% busy it is 3.9.
A key that is not among the five announced takes about 1.8 round trips, which leaves no room under 2. Beside the flood, the first run's median for 4 or more keys was 3.2 to 3.5 on machines under 80% busy. Under half busy it is now about 2, so most of them need one flight less. Which of the slowest still need a third, and why, was not traced.

Steal matters by itself too. In the first 590 s, when nearly every meeting carried at most 3 keys, the slowest 1% took 1.3 round trips with under 10% steal, 2.0 with up to 30%, and 6.0 with more.

### Check 2: load

1,122 pairs were late, where 826 would have passed. For 813 the meeting was held with a carrier, 150 were of cut-off devices, and 159 followed from another meeting.
The report lists the first 200 of the misses that began a chain. Of those, 190 were on a machine over 80% busy, and 153 on one over 95%. In 164 the revocation did come into force, but too late.

### Check 3: the live flood on busy machines

Of 8,046 unfinished meetings in the four hours, 7,151 were beside the live flood, and 5,910 of those were on a machine over 80% busy. In the busy hour 5,179 of 5,224 were beside it.
That flood reached 94% of the devices, and took 31% of all airtime. The other took 13%, where it had taken 21.

**So the busy hour says little about 200,000 facts a day.** The minutes before it had the same load and the same share of unfinished meetings. A fact needs over two hours to reach half of the fleet, so few of the new ones had spread.

### Check 6: removals beside a backlog

Of the times that a meeting of 2 s had a removal to pass on between upgraded devices, it failed in 7.4%. A removal takes many hops, and so 19% of the pairs were late. 97% of those failures were in meetings that were cut.

| % not passed on | standard link | weak | poor |
| --- | --- | --- | --- |
| without the live flood | 0.7 | 3.0 | 51 |
| beside it | 3.9 | 12 | 80 |

A removal was one roster among the backlog in this build. With release 0.2.0 on a side it failed in 10%, so that is not the cause: carried only by this release, 82.4% were on time.
Shorter meetings make up for much of it. The median device had a removal after 2.43 hours, against 2.48 in the ideal. But 9% of the pairs that the ideal reaches were not reached by the end. Removed members got 35 yeses in their 631 meetings, against 41 in the ideal.

### Check 6: answers about other teams

There were 154,907 refusals in five hours, at an even rate throughout.

| % | by whom |
| --- | --- |
| 54 | 1,253 whole devices that were on from the start, after the first 200 s. For 92% of these refusals, the device had not yet finished any meeting |
| 16 | new devices |
| 15 | devices that came back after days off |
| 10 | devices that restarted, were upgraded or rejoined |
| 6 | whole devices in the first 200 s |

Every device starts cold here, and is due after one meeting of 3 s even if that is cut. A device that meets seldom, or only on a weak link, then refuses until a meeting finishes, which for some was the rest of the run.
A fleet that had been running would have less of the first row, but the other rows alone nearly use up the 0.5% that the check allows.

## What we guessed wrong

- **That a meeting now costs half.** It did until the live flood spread. Then a side took 245 ms, where the first run's saturated machines had taken 140. Those had moved 200 facts in a meeting, and these moved 470: with cores to spare, more junk probably crosses. That flood brought 29 GB, where it had brought 12.
- **That 100 cores for each 100 meetings a second leave slack.** They did for three quarters of the run. The end would need about 160.
- **That the hosts would give us the cores.** The first run's ten sampled machines had lost 3% to them.
- **That steal explained the tail.** It did for the first 590 s, and we said so. Once the revocations had spread, meetings carried more keys, and the check missed without any steal.
- **That a longer schedule dilutes the cold start.** The share of refusals about other teams was 1.2% in the first 2.3 hours, and the same in the fifth.
- **That removals would do about as well as among 4,000,** where 98% were on time. There the live flood reached 2% of the devices.
