# The check of `6f9ce921` against the promises

An independent check recorded what clients sent and got back while devices failed under load, and held that against [the promises](../../docs/promises.md). [The journal](../checks/earlier-promise-checks.md) has the earlier runs, and [the last](../checks/last-check-of-0.2.0.md).

It was a release build of `6f9ce921`, with `867e3b94` as the earlier release. [Each part](../../verification/checker/README.md#the-frozen-promises) ran once, side by side on one busy machine, and each fleet had 180 s of faults.
**Four of the nine parts failed.** No judge found a wrong yes or a forgotten revocation outside the limits.

| part | requests | result |
| --- | --- | --- |
| `plain` | 241,134 | no violation in 565 faults |
| `full` | 236,410 | **16 violations** in 555 faults, of which 20 filled a disk: finding 3 |
| `mixed` | 211,814 | **60 violations** in 550 faults and 36 upgrades: finding 4 |
| `phones_full` | 211,048 | **24 violations** in 563 faults: finding 2 |
| `phones_mixed` | 202,719 | **58 violations** in 553 faults: one is finding 1, and 57 are finding 2 |
| `strict` | 190,542 | no violation. Under limit B: 4 alarms. Under C: 19. Under E: 7 |
| its fleet with `--phones` | 119,168 | no violation, and no alarm under a limit |
| `spot`, `partial` | | all 27 held, with the README's and the field guide's commands; all 5 passed |

Two fixes came later: that of bug 1620, and the count of a metered meeting's bytes. On a development build with both (`f4751f80`), `plain` had no violation, and `strict` was stopped for time with no result.

The drills `compaction`, `conversion` and `requests` were not run. No fleet sets `news_within`, and none dials by the radio's budget.

## The findings

1. **A partial device lost three facts that it had signed,** when it was put back from its own snapshot. Its own scope was not in `keep`. That is the open [bug 1503](../bugs/bug-1503-stranded-by-a-move.md). Its peers had all three.
2. **Partial devices refused as `not_kept` about a team that they keep,** once a thief had given it over 256 admins. That is the new [bug 1561](../bugs/bug-1561-not-kept-for-a-kept-team.md).
3. **One device refused as `fact_awaited` for 1.3 s, with no thief to explain it.** Its disk had been full until about 2.5 s before, and it had been restarted twice since. It answered again 2 s later.
   A declined fact is awaited until the device has run with room for one period, here 3 s, and the last refusal came 3.2 s after its first start with room. The contract's judge forgets a full disk after any run with room, here one of 1.1 s. The documents' judge passed these refusals. We think that the first judge is wrong.
4. **One notice was called invalid and unasked,** so the audits counted one fact more than the judge. Its signer had been asked for a revocation in that second, and was killed before the reply. A restore took the bare revocation before the recorder had read it.
   The judge cannot decode a notice without that. We think that this is a gap in the recorder.

Neither judge was changed for 3 or 4, and no part was run again.

| promise | in the five fleets of the history checker |
| --- | --- |
| 1, nothing is lost | **broken once** (finding 1), in 2,975 starts that owed facts. See also finding 4 |
| 2 and 9, no difference is left | held |
| 3, no revocation is forgotten | held, for 2,065,346 owed at a start. Limit C excused 49,384 |
| 4, no witness knew better | held, for 20,792 yeses. Limits A and B excused 456 |
| 5 and 7, the rules' answer | held for 94,761 answers, of which 7,095 by new or partial devices were held against a whole one's facts. The audits' counts are finding 4 |
| 6, no stale trust | held, with 810 starts without a past |
| 8, nothing unasked | held |
| 10, devices converge | held, but for those counts. Of 59,147 questions soon after a finished meeting, 2,792 were refused. Three devices needed an operator, under limit C |
| 11, a theft stays local | **16 alarms** (finding 3). Limit E excused 565 |
| 12, honest refusals | **broken 81 times** (finding 2), in 107,511 refusals |

## Before the last fixes

These were shorter. The first two ran with the checkers as they were being mended.

| build | part | result |
| --- | --- | --- |
| `24e165eb` | `mixed`, 60 s | **1 alarm** in 86,661 requests, [which was the judge's](../checks/changed-judges-checked.md#two-alarms-that-were-the-judges). None in the same record since |
| | the strict fleet with `never_restored` and a bulletin every 2 s, 120 s | **3 alarms** of B15 in 70,479 requests: bulletins that were first listed under 0.3 s before their only disk was destroyed. None in the same record since the judge knows bulletins |
| `49d2753d` | `mixed`, `full` and `strict`, 60 s each; `spot` | no violation in 105,438, 93,144 and 112,240 requests; all held |

One other strict fleet, on an earlier build, [broke B15 by the judge's mistake](../checks/changed-judges-checked.md#two-alarms-that-were-the-judges).
