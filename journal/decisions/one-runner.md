# One runner for one machine and for many

**Problem.** At `af4eb1e` the lab had two runners: one for scenarios on one machine, and one for fleets. Each had its own way to watch a device, its own history and its own report, and they had drifted apart.
Only the first held answers against agreements. Only the second checked that a device starts stale, and that a revocation handed over through the API is in force. The second also paused 10 ms between two pages of a feed, which could add to its times.

## What stays different

| option | for | against |
| --- | --- | --- |
| play every scenario by a fixed timetable | one way to start a step | a step without `at` waits for all before it, and nobody knows beforehand how long a flood or an audit takes |
| have machines wait for each other | the same | a dead machine holds up the rest: [rejected before](fleet.md#who-decides-when-a-meeting-starts) |
| **one runner, and two rules for when a step starts** | all that happens within a step is written once | a run by the clock still cannot play `same`, `ask`, `wait`, pauses or disks that are swapped |

A meeting is now watched in one way: each side's feed is followed for as long as the link is up, and the judge gets two sets of facts. If the peer is on another machine, its set comes over a connection.
The judge is as strict as the first one was whenever both sides were alone, and otherwise as strict as the second. Every machine writes the same `history.jsonl`, and one report is made from any number of them.
That costs room: a meeting took some 25 bytes in the fleet's packed history, and takes some 500 now. Compress the files before collecting them from many machines.

Two things still depend on the rule. A fleet's scenario asks no questions, so the lab asks its own; in other scenarios that would warm the caches that they measure. And a fleet's device gets what it was handed while it was down.

## The trust rules

The test kit's plain model starts from scratch for each set of facts, and keeps every fact's bytes. The lab judges sets of 3 million facts several times in every meeting, so it cannot use it.
Its ledger (now `Catalog`), which keeps a small record of each fact and reads verdicts from indexes, moved to the test kit with the planner of large worlds. A test holds it to the model on random parts of the two scenarios that sign every form of fact.
So there are still two implementations, but one definition. The lab's link now takes its timing from the test kit's radio, and the benchmarks dial through the same function as runs do.

## Lines of Rust

| | `af4eb1e` | after |
| --- | --- | --- |
| runners, judge and history | 3,192 | 3,121 |
| reports | 1,755 | 1,632 |
| link | 427 | 386 |
| ledger and worlds | 1,426 | 162, and 1,263 in the test kit |
| benchmarks | 4,471 | 4,313 |
| tests in files of their own | 878 | 1,103 |
| the rest | 3,368 | 3,391 |
| **the lab** | **15,517** | **14,108** |

**We expected to lose thousands of lines, and lost 146** beyond those that moved. The two runners had shared more than it seemed, and each gained the other's checks and figures. The checks on a running device had no test that showed them failing, and now do.
Benchmarks and forecasts are a third of the lab, and the README and the results cite nearly all of them. Two went: the comparison with keyline, which alone put 44 packages in `Cargo.lock`, and the ageing of memory.

## That nothing else changed

A world of 100,000 facts has the same ids before and after. Nine scenarios, scaled down to that world, pass on both. These were played by the old and the new lab at the same time, on one busy machine, with the same `meetsync`:

| | before | after |
| --- | --- | --- |
| `meetings`: round trips to revocation, median and slowest 1% | 1.03, 1.78 | 1.00, 1.74 |
| `meetings`: floors to sync | 1.34, 1.64 | 1.35, 1.63 |
| `meetings`: bytes a fact; with nothing to exchange | 171; 2,474 | 171; 2,474 |
| `week-behind`: facts in a cut meeting | 2,226 | 2,187 |
| `returning`: the same | 2,429 | 2,432 |
