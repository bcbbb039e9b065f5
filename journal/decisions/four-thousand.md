# Six checks on one machine, with 4,000 devices

**The question.** Do 4,000 real processes of 3 million facts pass [all six checks](../../docs/fleet.md#what-is-checked), with a live flood, kills, partial devices and a tenth on 077a285c?

**No.** No answer was wrong and no fact was lost. The last run met checks 2 to 4 and the half of check 6 about removals. It missed check 5 narrowly and the other half of check 6 clearly, and drew two alarms about airtime.

[Both fleets were played again later](four-thousand-again.md), and missed only the answers of check 6.

Every earlier run is below, and each was played once. [The summaries](../results/fleet/4000-devices) have all figures.

## The runs

    meetsync-lab fleet generate --devices 4000 --hours 0.5 --earlier 0.1 --new 0.005 --partial-regions 2

That is 11,637 meetings, 46 upgrades, and about 3,800 devices that are on at once. The fleet had 10 of the machine's 32 cores. The others were overloaded by builds and tests, which also shared its disk.

| | first | second | target |
| --- | --- | --- | --- |
| the program | `fd913544` | `6f3365c6` and the early start of a partial meeting's heads, without link-time optimisation | |
| meetings a second; seconds | 24; 493 | 16; 735 | |
| the cores busy: median; highest | 55%; 97% | 37%; 90% | |
| 1. violations; answers checked | **5**, all the judge's; 210,614 | **2**; 215,480 | 0 |
| 2. pairs no later than the ideal | 100% | 100% | 99.9% |
| 3. finished, given twice the floor | 99.95% | 99.80% | 99% |
| 4. answered when due | 99.95% | 99.95% | 99% |
| 5. round trips for the slowest 1%: between upgraded devices; all | **2.23**; 2.35 | **2.03**; 2.49 | 2; 4 |
| 6. answered for another team | **98.76%** | **98.47%** | 99.5% |
| 6. removals no later than the ideal | **97.79%** | 99.09% | 99% |
| processor time for each side of a meeting | 88 ms | 113 ms | |
| yeses for removed members in 78 meetings; in the ideal | 27; 46 | 28; 45 | |

A real fleet of this size has 4.2 meetings a second, and 42 in the surge. In the second run check 6 is harder: partial devices are asked about every team, and are due every removal.
Removed members get fewer yeses than in the ideal because some devices refuse, and because meetings of under 2 s pass removals on too.

**Half an hour says little about the floods.** The live one reached 2% of the devices, and nearly all revocations crossed alone. So we also played 480 devices for four hours, at 30 meetings a second, on `fd913544`.
That run **failed**: the cores were full after 70 s, and it was stopped after 3,294 of 10,977 meetings. After its first minute, 43% of the meetings that carried a revocation had four or more keys and a flood.
On the weak link, where the load matters least, 31 of 34 with six keys or more took over 2 round trips. A pass here would therefore not have meant one at full size.

## Why each check missed

### Check 1

**The first run's five alarms were the judge's.** It allowed 512 orphans from one dead subtree. But since release 0.2.0 a partial device names [2,048 more](../../docs/caps.md#unattached-revocations). In all five the giver was partial, and whole givers gave exactly 512.
The judge now allows those 2,048 once in a meeting, and only from a partial giver. Someone else read that before it was changed. A test has both bounds, and one more than each.

**The second run's two are the product's:** [bug 9000](../bugs/bug-9000-a-partial-device-fetches-from-a-full-subtree.md), which has been fixed since.

### Check 5

In the first run, 84% of the slowest 1% began while the cores were over 80% busy. On quiet cores the figure was 1.90 over all releases. An upgrade costs about 25 s of processor, so the 46 of them, which all fall in the surge, were about half of the devices' work.

In the second run the 15 slowest each waited 56 to 194 ms for the disk, where 2 ms is usual. Twelve fell within 30 s in which the cores were a third busy. Other programs were probably writing to the same disk, but we did not measure that.
Without those 30 s the figure is 1.82. **That is no pass:** four to six keys that miss the announcement take 1.8 to 2.0 round trips with no load at all.

### Check 6: answers about other teams

| refusals in the second run, % of all questions | |
| --- | --- |
| whole devices that were on from the start | 1.11 |
| partial devices | 0.19 |
| new devices, which lack 43,000 enrollments | 0.10 |
| whole devices that were off for days, or restarted | 0.13 |

A device is due after one meeting of 3 s, even if that is cut. Two whole devices compare heads only if over 4,096 facts differ. Below that, a cut meeting agrees on little but the two devices' own teams.
So a device whose first meeting is cut with 200 to 2,700 facts to go refuses until its next, which can be half an hour away. Of the whole devices' refusals, 59% followed such a meeting on the weak link, 22% on the poor one and 8% on the standard one.

Every device starts cold here, so a longer schedule dilutes this. But over four hours new devices are 0.17% of those that are due, and those back from days off 1.2%, both counted from the schedule.

| option | why it was not built |
| --- | --- |
| Lower the 4,096 | The pages of 2,500 heads take about 40 KB, which is half a meeting on the weak link |
| Give two whole devices [the sketch of heads](lean-devices.md) that partial ones use, if either has no agreement yet on all teams | It is the likely cure for the weak link. The meeting would have to learn that from `freshness`, and the follower to say so. By the counts above it leaves about 0.8%, so the check would still miss, and there was no time to attack the rule |
| Send that sketch in the first flight of such a device | Only this could help on the poor link. It costs a cold walk of the heads in every first meeting |

### Check 6: removals

News is named only after 16 KB of a backlog have crossed, and then needs two more trips through full queues. In the first run 13 of 19 removals that a meeting of 2 s failed to pass on were between whole, upgraded devices, and 12 of those were on a weak or poor link.

| option | outcome |
| --- | --- |
| **Among the facts that the search has found, send the latest 32 removals first** | Built. Nothing changes on the wire. On the simulated poor link, three removals beside 200 other facts cross within 2 s, where none did |
| The same, with the rank of a named removal | **Failed.** That rank ends a run, so an ordinary meeting took 8 commits in place of 2 |
| The same, also before a partial peer has the members | **Failed.** The peer dropped a roster that had overtaken them, and the meeting ended without it |
| Name the removals in the first flight | Not built. It costs every meeting bytes, and an idle one has four to spare |

With this and the earlier naming beside a large backlog, those 13 became 3. The fleet did not measure the two changes apart.
Of the 19 misses in the second run, 13 involve a device of 077a285c, which gives a partial device no other scope's roster and takes none from it. Carried only by this release, 99.61% were on time. One more late pair would have missed the check, so another seed may.

## Lean devices at 200,000 facts a day

    meetsync-lab fleet generate --devices 2000 --hours 1 --lean --facts-a-day 200000 --days-behind 0 --flood 0

Phones keep their region, and drivers and depots five. There is no flood and no earlier release, so that the forecast can be held against it. Both programs were built without link-time optimisation.

| | first, which **failed** | second |
| --- | --- | --- |
| the program | lean devices as first written | `233065d2` |
| meetings a second; cores; folders | 24; 10; on the disk | 16; 16; in memory |
| the cores busy at the median | 99% | 32%, but over 70% for the first 80 s |
| violations; answers checked | 0; 117,502 | 0; 121,994 |
| pairs no later than the ideal; cut-off devices aside | **99.83%**; 100% | **99.81%**; 100% |
| finished, given twice the floor | **95.4%** | 99.47% |
| answered when due | **96.7%** | 99.15% |
| round trips for the slowest 1% | **7.33** | 1.92 |
| answered for another team | **86.2%** | **97.4%** |
| removals no later than the ideal | **43.7%** | **78.1%** |
| median hours until a removal is held; in the ideal | 0.52; 0.37 | 0.39; 0.37 |
| yeses for removed members in 198 meetings; in the ideal | 80; 83 | 72; 83 |
| processor time for each side of a meeting | 156 ms | 138 ms, and 107 late in the run |

**The first run shows what breaks under load:** all times, and no promise. A third of the meetings' processor time went to listing the heads, which is dearest in a device's first meeting. The set-up of another fleet ran beside it for half of the time, which made it worse.

**In the second, the slow links cannot carry the heads.** A third of the dialers reported a cut: 21% on the standard link, 57% on the weak one and 79% on the poor one. Another scope's removal is no news, and waits for its page of heads.
So a meeting of 2 s or more failed to pass a removal on in 3%, 30% and 73% of the cases on those links. Naming such removals as news is the likely cure, and was not built.
Refusals about other teams fell from 6% to 1.7% during the hour. A quarter of a point of them came from cut-off devices, which also explain every late pair.

## What the lab got wrong

- **It asked all devices at once every 5 s,** which filled every core for a moment. Each now has its own moment. That gain was not measured by itself.
- It knew neither the heads that partial devices now hold, nor a device that keeps several scopes. Its judge of answers now lets a partial device answer for any team whose highest version is not in conflict, if it lacks no higher roster of its witness's. The test that forbade such an answer was replaced.
- **It still calls a meeting complete once the kept facts are equal.** Unfinished heads show only in check 6, so check 3 is lenient to partial devices.
- With `--flood 0` the first team's admin is revoked all the same, and its cut-off devices count as due to answer.

## What we guessed wrong

- **That set-up at the lowest priority would not disturb a run.** With the other cores overloaded, a revocation then waited 60 ms for a core, and otherwise about 20.
- That the lab's rate for whole devices would do for lean ones.
- That a fleet of 480 would be a cheap stand-in. Its devices meet so often that each is in several meetings at once.

Setting up takes 8 to 13 minutes, which is as long as a run. A lean fleet spends half of that on `provision` with `keep`, at about a minute of processor for each of its 30 kinds of device. Those stores could be cached as the worlds are.
