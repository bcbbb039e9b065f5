# The forecast of a tenfold surge

## The problem

The forecast moved all facts alike. It could give a backlog, but not what users feel: how long a removal takes, the yeses that the removed member gets meanwhile, and the questions that are refused.
It also knew neither [heads](heads.md) nor [lean devices](lean-devices.md).

## The model

| part | how it is kept | why |
| --- | --- | --- |
| heads | the highest version of ten teams in each region, each standing for its share | A version replaces those below it, which bits cannot express. All 2,500 would take ten times the memory traffic |
| revocations of subkeys; history | a bit for each sampled fact: 1,000 and 4,000 a day, stored by region | Counters for each team would be smaller, but assume that a team's facts arrive in order. The lab's scenarios do not, and the calibration must play the same model |
| answers | for each device and region, when a meeting last settled its heads | A device answers for one day after that |

A meeting with a partial device, or with a difference of over 4,096 facts, moves heads first and leaves history an eighth of the link. Any other moves everything together, and settles nothing if it is cut.
A head costs 1.2 average facts. A kept region's roster is counted twice, as a head and as history. Rosters start at their team's admin, however seldom she meets anyone.

## The figures

These are seven days with one seed. Phones keep their region, and drivers and depots their camp's five. The costs are those of [the second run of 2,000 lean devices](four-thousand.md#lean-devices-at-200000-facts-a-day): 160 ms and 2.25 ms a fact on the standard link, and 402 and 7.38 on the weak one.
The hours are until 99% of the (fact, device that is on) pairs. [The summaries](../results/fleet/forecast) have the rest.

    meetsync-lab fleet simulate --costs REPORT --whole none --rates 20000,200000 [--devices 100000] [--tempo 0.5] --out forecast

| at 200,000 facts a day | a roster's change, h; the ideal | a subkey's revocation in its region, h | refused, % | hours of yes for a removed member; the ideal | backlog: median; slowest 1% |
| --- | --- | --- | --- | --- | --- |
| **the target** | 8 | 24 | 0.5 | | |
| 40,000 devices | **9.5, missed;** 7.25 | 19.25 | 0.10 | 3.2; 3.2 | 6,945; 46,170, both growing |
| 100,000 devices | **20.25, missed;** 8.25 | 22.25 | 0.36 | 4.3; 3.6 | 9,650; 53,515, both growing |
| 40,000, half the meetings | **20, missed;** 12.25 | **61.25, missed** | 0.34 | 5.5; 5.1 | 24,940; 153,100, both growing |
| 40,000 at only 20,000 facts a day | 6; 7.25 | 15.5 | 0.07 | 2.8; 3.2 | 261; 1,393 |
| 40,000, with the costs of the saturated first run | **16.75;** 7.25 | **61.25** | 0.31 | 4.1; 3.2 | 26,625; 158,805, both growing |
| 40,000, with the costs of partial devices before they kept heads | 7.75; 7.25 | 17.5 | 0.06 | 3.0; 3.2 | 3,705; 21,745 |
| the same, with every device whole | 8; 7.25 | 79.25 | 0.06 | 3.2; 3.2 | 356,565; 1,306,255, both growing |

In the ideal every meeting of 2 s passes on all rosters. The model can beat it, since shorter meetings pass some on too.

**What stands in the way is the cost of a fact.** A lean meeting takes 2.25 ms for each, where partial devices took 1.18. With that earlier cost the model meets all three targets, and the backlogs stop growing.
The likely causes are the lists of heads and [the names of revoked subkeys](../bugs/bug-2454-subkeys-are-named-again-and-again.md) between regions. They were not measured apart. Those names use only airtime that is left over, so a fitted line may overstate what they cost.

## Against real runs

| | forecast with the run's own costs | with another run's | measured |
| --- | --- | --- | --- |
| **2,000 lean devices, one hour at 200,000 a day:** facts a meeting | 303 | 301 | 274 |
| meetings cut | 22.1% | 22.5% | 33% by their dialers; 2.4% by the lab, which ignores heads |
| questions about other teams refused | 2.61% | 2.82% | 2.62% |
| (device, revocation) pairs reached | 6,540 | 6,540 | 6,724 |
| **the saturated run of the same scenario:** facts a meeting; refused | 256; 5.95% | | 211; 13.8% |
| **[40,000 devices](whole-fleet-again.md), four hours, two floods:** facts a meeting | | 136 | 257, with junk |
| meetings cut | | 4.8% | 7.6% |
| backlog at the end | | 3,717 | 3,910 |
| questions about other teams refused | | 0.58% | 1.14% |

So the forecast agrees with a quiet fleet within about a tenth in facts and refusals, and counts a third too few cuts. It is too hopeful by half beside a flood or under load.
The pairs of the 40,000 are left out: the forecast has 882,776, and the report 1,320,078, probably because it also counts those of the fifth hour.

**No real run has checked the hours.** The lean run lasted one hour of the schedule, and the calibration does not compare removals. In that run only 78% of them kept up with the ideal.

## Wrong guesses

- That partial devices' costs would carry over to lean ones. The first forecast used them, and met every target.
- That a backlog could be compared in a fleet with no whole device. Both figures were meaningless, and the calibration now leaves them out.
