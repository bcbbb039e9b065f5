# The whole fleet: 40,000 devices on 150 machines

**[The question](larger-fleet.md#the-question-for-40000):** do 40,000 real processes of 3 million facts keep every promise and the five targets, through power cuts, a lost machine and a partition?

**No.** No answer was found wrong and no fact lost, but three checks were missed badly, and two meetings passed a bound. Most of each miss came when the machines were saturated, which the flood that is never revoked helped to cause.
Beside that flood, two of the checks miss on quiet machines too. The run was not repeated, and no change of the product answers these misses.

[The results](../../bench/results/fleet) have the summaries, the reports and each revocation's plot against the ideal. A report there keeps only the 100 largest entries of `flood_bytes`. The histories have 418 MB, and are not kept.

## The rehearsal and the run

Both played `e4c17e1a`, once. They cost 240 core-hours together, of which the rehearsal took 0.9.

    scripts/fleet-kit KIT PROGRAMS HOSTS 4.5 --earlier 0.1 --new 0.005 --partial-regions 2
    meetsync-lab fleet check KIT/scenario.jsonl histories --out report --partition 100@269-422

Each virtual machine had 2 cores, 8 GiB and up to 267 devices, and every fifth had a phone's flash. Setting up took 696 to 1,120 s. Four hours of the schedule, with 917,629 meetings, then took 1,384 s.
Ten machines lost power at 756 s, the peak of the surge, and ten at 816 s. One was destroyed at about 1,200 s. The rehearsal had a partition, one power cut and one machine destroyed.

| check | rehearsal: 4 machines, 240 devices, 100,000 facts | the run | target |
| --- | --- | --- | --- |
| 1. violations; answers checked | 0; 7,993 | **61**; 2,500,602 | 0 |
| 2. pairs no later than the ideal; cut-off devices aside | **99.4%**; 100% | **96.8%; 96.8%** | 99.9%; 99.99% |
| 3. finished, given twice the floor | 99.87% | **93.6%** | 99% |
| 4. answered when due | 99.4% | 99.86% | 99% |
| 5. round trips for the slowest 1%: between upgraded devices; all | **4.49; 4.49** | **62.6; cut first** | 3; 4 |
| upgrades that a crash cut short | 2 of 23 | 6 of 378 | |
| meetings lost: a machine down, the partition, neither | 128, 83, 0 | 7,329, 1,487, 76 | |
| processor time for each side of a meeting | **113 ms** | **96 ms** | 40 |

[Of the 61](../checks/the-fleets-61-alarms.md), 59 were the lab's own fault. The other 2 are the product's, and cost airtime. On the 20 machines that rejoined, the lab could also have missed an answer that no witness backed.

**A rejoin took 31 to 48 s** from the command until the machine played again, and 37 at the median. The command came 5 s after the cut.

### Refusals

| reason | all | when due, of 9.3 million questions | of those, on the 20 machines that lost power | |
| --- | --- | --- | --- | --- |
| `not_agreed` | 47,278 | 7,850 | 3,397 | most spells began at the start, after a rejoin, or after 1,100 s. A meeting of 3 s makes a device due even if it is cut |
| `just_started` | 529,415 | 3,828 | 3,510 | mostly the lab's fault: on rejoining it counted abandoned calls as meetings. 393 of the 395 devices that then refused had such a call |
| `not_caught_up` | 33,496 | 1,774 | 416 | all on new devices |
| `witness_untrusted` | 22 | 22 | 0 | one spell on one device |
| `excluded` | 9,606 | 0 | 0 | |

### Load

**Such machines differ in speed by up to 2 times, and their network tunnels use their own cores.** That is in every time below, since 98% of the meetings crossed machines.

By the lab's samples the median machine was 73% busy, and from 1,150 s on 99%. Measured from outside it was 84% at 420 s and 80% at 820 s, and the busiest 100%. Memory, with the page cache, was 87% and 97% full.
Ten machines were sampled from 430 to 450 s, during the scrubs. Of 40 s of processor time, the devices took about 21, the lab 2.7, and the machine's own tunnels, services and kernel workers about 8. Its host took 1.3, and 7 were idle.

A machine played 9 sides of meetings a second, which outside the surge is 16 times the real rate. It was full once they took about 140 ms each. The run of 3,000 had taken 108, so that rate left too little slack.

## Why it missed

A meeting is as busy as the busier of its two machines, over the 5 s around link-up. It is beside a flood if its sides held different parts of it. The **live** flood is of revocations, and its thief is never revoked.
The **other** is of sybils, and counts here only without the live one. A pair belongs to the ideal's meeting. Round trips are between upgraded devices, unless the row says otherwise. The 76 lost meetings are left out.

| | meetings | pairs on time, % | finished, % | round trips: median; slowest 1% | cut before a revocation |
| --- | --- | --- | --- | --- | --- |
| **under 80% busy,** no flood | 332,892 | 99.97 | 99.71 | 0.9; 2.7 | 0 |
| the other flood | 27,471 | 100 | 99.50 | 1.0; 3.0 | 0 |
| the live flood | 25,824 | 99.90 | 97.82 | 2.1; 6.5 | 11 |
| **80 to 95%,** no flood | 133,560 | 99.89 | 99.56 | 1.1; 4.6 | 0 |
| the other flood | 30,254 | 99.99 | 99.01 | 1.2; 4.6 | 2 |
| the live flood | 38,736 | 99.87 | 95.59 | 2.4; 10.3 | 14 |
| **over 95%,** no flood | 120,356 | 97.92 | 96.33 | 2.8; 30.6 | 62 |
| the other flood | 38,282 | 99.32 | 95.07 | 2.1; 16.5 | 13 |
| the live flood | 170,178 | 95.26 | 70.17 | 7.8; cut first | 2,397 |
| **both upgraded** | 748,516 | 97.36 | 94.56 | 3.0; 62.5 | 1,458 |
| of those, under 80% and without the live flood | 293,067 | 99.99 | 99.97 | 0.9; 2.8 | 0 |
| **with release 0.1.0** | 169,037 | 94.16 | 89.25 | 3.6; cut first | 1,041 |
| of those, under 80% and without the live flood | 67,296 | 99.96 | 98.50 | 1.2; 5.3 | 0 |

| seconds of the run | busy at the median, % | beside the live flood, % | pairs on time, % | finished, % | round trips | cut before a revocation |
| --- | --- | --- | --- | --- | --- | --- |
| to 269 | 59 | 1 | 100 | 99.50 | 0.9; 2.7 | 0 |
| to 422: the partition, scrubs | 82 | 6 | 99.98 | 98.52 | 1.0; 4.2 | 0 |
| to 550: healed, scrubs; the surge from 475 | 95 | 20 | 99.94 | 95.76 | 1.4; 10.0 | 6 |
| to 756: the surge | 73 | 13 | 99.98 | 99.54 | 1.1; 6.8 | 2 |
| to 900: power cuts and rejoins | 93 | 28 | 99.79 | 97.32 | 2.1; 13.4 | 39 |
| to 1,100: the surge until 1,025 | 83 | 25 | 99.96 | 99.17 | 2.3; 11.5 | 12 |
| **to the end** | 100 | 74 | 95.37 | 72.53 | 7.9; cut first | 2,440 |

From 756 to 1,100 s, meetings with a rejoined machine had 99.53% on time, 97.8% finished and 16.0 round trips, against 99.93%, 98.6% and 12.0 elsewhere. A phone's flash made no difference: 96.9% on time and 93.6% finished, against 96.7% and 93.6%.

**Check 2 was missed in the last 284 s,** which have 99% of the late pairs. After the surge the schedule ran ten times as fast again. Drivers brought each camp revocations, facts and new parts of the flood, and four machines in five were saturated.
Of the 20,890 pairs that a carrier did not pass on in time, 20,875 were on machines over 95% busy. For 11,587 the meeting did put the revocation in force, but only after its time was up.
The 2,499 meetings that were cut first lasted 1.4 s at the median, in which they moved only 4 KB. Of the 11 on quiet machines, 10 had at most 5 round trips of the poor link.
Until 1,100 s, 99.90% of the pairs were on time, which would still miss the stricter form.

**Check 3 has the same cause, and two of the product's.** Of 53,557 unfinished meetings, 43,935 were both on a saturated machine and beside the live flood. On quiet machines 2.2% beside it did not finish: the floor counts neither the junk nor the search around it.
And 1,761 were between a partial device and release 0.1.0, which reconcile only admins and devices.

**Check 5 is the product's own miss** ([bug 1751](../bugs/bug-1751-a-live-flood-slows-revocations.md)), which the load made ten times as large. On machines at most half busy the slowest 1% took 2.2 round trips without a flood, and 4.3 beside the live one.
57% of all the meetings that carried a revocation were beside it. Under 80%:

| keys carried | 1 | 2 or 3 | 4 or 5 | more |
| --- | --- | --- | --- | --- |
| without the live flood: median; slowest 1% | 0.9; 2.1 | 0.9; 2.6 | 1.2; 3.8 | 2.1; 5.3 |
| beside it | 1.0; 4.4 | 1.1; 5.4 | **3.2**; 7.2 | **3.5**; 7.8 |

The step at four keys is the announcement's: the thief's team holds two of its five places. The summary's 3.28 for quiet meetings with no flood includes release 0.1.0, which was in 62% of those over 3.

### With two real processes

Two devices of 3 million facts met 24 times on the standard link, with new revocations on one side. Each row is one run of [this scenario](../results/fleet/junk-on-both-sides.jsonl), with its floods kept, taken out or replaced by `churn`.

| also to exchange | median round trips for 1 key | 3 | 4 | 8 | ms of the meeting's threads, each side |
| --- | --- | --- | --- | --- | --- |
| nothing | 1.0 | 1.1 | 1.1 | 2.0 | 6 |
| 400 honest facts | 0.9 | 1.0 | 1.1 | 2.1 | 67 |
| 400 of the live flood | 0.9 | 1.0 | **2.9** | **3.0** | 88 |
| nothing; all on one core, beside 8 busy loops | 2.4 | 2.5 | 2.6 | 3.5 | |
| the flood, on that core | 2.3 | 2.6 | **5.5** | **6.3** | |

So the step needs no load, and load doubles it. No thread runs at a low priority. The profile beside the flood is flat: writing commits 17%, indexing 12%, signatures 8%, choosing probes 6%, the second sketch 4%. No small change would gain much.

**Not explained:** after 1,200 s a side took 140 ms for 200 facts a meeting, and at 850 s it took 109 for 309. Cut meetings pay for the search and move little, and the page cache was nearly full. Those machines were not profiled then, and nothing here reproduces 62 round trips.

## What the thieves cost

| | the live flood | the other |
| --- | --- | --- |
| devices reached | 89% | 87% |
| airtime | 145,077 s, 25% of all | 120,662 s, 21% |
| junk stored, in the facts' own bytes: in all; on average; at most | 11.9 GB; 0.33 MB; 4.8 MB | 11.3 GB; 0.33 MB; 1.1 MB |

The live thief took an estimated 13 to 32% of the devices' 175,000 s of processor time. The low figure is by the two processes' cost for a fact, and the high one by least squares over the machines' samples, which is unsteady.
That flood had hardly begun: a device that it reached held 1,500 of its 200,000 facts on average, and by the end it was in 86% of the meetings.

The other thief was revoked after an hour, but half of the fleet heard of that only 2.5 hours later, as in the ideal. None of its facts crossed in a meeting of which either side knew at link-up.

## The outliers

**87.8 MiB** was on the machine of d17948, a revoked tablet on release 0.1.0, while two of its refused calls overlapped. This release reached 76.0, 75.0 and 68.0 in the same way, the first with an honest device whose admin was revoked. The samples name only the machine, so the devices are inferred.
That is [bug 1750](../bugs/bug-1750-refused-calls-add-up-in-memory.md).

**898.7 MB** is d31, the accomplice to which the scenario hands a million facts of junk, past any allowance. The second accomplice had 140 MB.
Another 205 that began on this release had over 20 MB. 58 were new devices, with up to 79. The meetings of each of the 205 had moved 23,000 facts or more, against 7,700 at the median.

## What we guessed wrong

- **That floods matter less at full size.** The live one took 22% of the airtime among 3,000 devices, and 25% here. Junk spreads as a revocation does, so a larger fleet only puts it off a little.
- **That the surge and the power cuts would be the hard part.** The limit on the rate makes the surge no denser than the rest, and its meetings have less news. The worst came after it.
- **That meeting check 5 among 3,000 said much.** There too it missed beside a flood, and here 73% of the carriers' meetings were beside one.
- **That junk is much dearer than honest facts.** It costs a third more. There is just always some to move.

One guess held: cut-off devices explain only 152 late pairs, or 0.02% of all.

## Calibration

    meetsync-lab fleet calibrate KIT/scenario.jsonl report/report.json --costs COSTS

| | ms for a meeting, and for a fact, on the standard link | meetings cut | facts a meeting | backlog at the end | pairs reached |
| --- | --- | --- | --- | --- | --- |
| with the quiet costs of [the run of 3,000](larger-fleet.md#the-second-run) | 141; 1.27 | 4.3% | 128 | 3,749 | 882,776 |
| with this run's own | 286; 1.45 | 4.9% | 126 | 3,796 | 882,776 |
| measured | | 13.1% | 233 | 4,033 | 849,999 |

The simulation is 4% too hopeful about revocations, and 6 to 7% about the backlog. It has no failures and no floods, and about 110 of the measured 233 facts were junk. **It does not forecast how many meetings are cut beside a flood or under load.**

## Forecast

    meetsync-lab fleet simulate --costs COSTS --devices N --rates 20000,200000 [--whole drivers-and-depots] --out forecast

These are seven days, with one seed and no flood. The hours are those of the median revocation. They are the same with either costs, and with partial devices.

| | 40,000 devices | 400,000 |
| --- | --- | --- |
| hours to reach half, 99% and all of those that are always on | 2.4, 4.8, 18.1 | 3.1, 5.5, 28.4 |
| the same of all devices | 2.5, 43.8, 74.1 | 3.1, 44.5, 78.1 |

Each cell below has this run's costs, and then the quiet ones. The backlog is the facts that the median device lacks at the end.

| facts a day in the whole fleet | | 40,000 devices | 400,000 |
| --- | --- | --- | --- |
| 20,000, all devices whole | meetings cut | 6.5%; 5.4% | 6.4%; 5.4% |
| | backlog | 2,118; 2,083 | 2,604; 2,569 |
| 200,000, all whole | meetings cut | 85%; 78% | 84%; 77% |
| | backlog, **growing** | 250,000; 121,181 | 259,722; 135,764 |
| 200,000, only drivers and depots whole | meetings cut | 6.5%; 5.5% | 6.3%; 5.4% |
| | backlog of a partial device, in its region | 2,778; 2,431 | 3,819; 3,472 |
| | of a whole one | 86,806; 78,125 | 116,319; 106,597 |

Ten times the devices cost a revocation 0.7 hours more to reach 99%. The limit is the rate of facts: 400,000 devices that each write as much as today make 200,000 a day, and whole devices then fall ever further behind.
With partial devices the median one keeps up. The backlog of the slowest 1% of drivers and depots still grows, and with this run's costs so does that of the slowest 1% of 400,000 partial devices.
