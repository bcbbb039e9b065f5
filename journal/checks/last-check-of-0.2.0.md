# The last check of 0.2.0

An independent check recorded what clients sent and got back while real processes failed under load, and held that against [the promises](../../docs/promises.md).
It was the release build of `215e0d4c`, with 0.1.0 as the earlier release. Each run was made once, five side by side, on 32 cores with a load of 40 to 128. No judge, limit or workload was changed.

**All eleven parts of `scripts/check-promises` passed. The strict fleet with `--phones` failed,** on one meeting that left five honest facts behind: [bug 1770](../bugs/bug-1770-two-meetings-at-once.md). No judge found a wrong yes or a loss outside the limits.

## Every run

Each fleet had 180 s of faults, and each drill 20 kills. Backups are not counted as faults.

| part | requests | faults | result |
| --- | --- | --- | --- |
| `plain` | 186,947 | 433 | no violation |
| `full` | 194,831 | 504 | no violation |
| `mixed` | 184,753 | 488 | no violation |
| `phones_full` | 187,592 | 563 | no violation |
| `phones_mixed` | 198,096 | 480 | no violation. [One alarm of the second judge](#its-one-alarm) |
| `strict`: 41 scenes and a fleet | 180,149 | 391 | no violation. Under limit B: 2 alarms. Under C: 9. Under E: 7. All are in scenes |
| its fleet with `--phones`, and 8 control scenes | 104,436 | 288 | **2 violations** of B10, the two sides of one meeting: bug 1770 |
| `requests` | | 20 | no violation in 9,987 yeses, 11,288 replays and 17,291 requests of revoked keys |
| `conversion` | | 20, of which 7 midway | no violation |
| `compaction` | | 20, of which 15 midway | no violation |
| `spot`, `partial` | | | all 27 held; all 5 passed |

In the first five, the faults were 620 kills, 175 stops, 181 pauses, 179 cut links, 280 wipes, 108 restores, 359 flipped bits, 344 files cut or deleted, 172 harmed second copies and 50 full disks.
Whole machines were also killed every few seconds, and 78 stores were upgraded.
Limits A and B excused 334 yeses for a key whose revocation had not come, and limit E 454 refusals. **Six devices needed an operator in the end,** under limit C.

`strict_check.py --doctor`, on the strict fleet's record, caught its lies for B1 to B13. It was stopped after 500 s, before the last three.

## A second judge

It has about 200 lines, shares no code with the checker's judges, and is not kept in the repository. It was written from the promises and [the trust rules](../../docs/trust.md) before these runs, and not changed after them. It read the first five records.
It excuses a forgotten revocation only if the whole folder was replaced or put back, and never for damage, as the contract's judge may under limit C.

Of 186,340 questions, **66,108 were answered, 14,876 of them with a yes, and 119,376 were refused.** The rest lost their replies, or were signed requests that were replayed, expired or misaddressed.
Most refusals were `not_caught_up` (41,656), `just_started` (34,502) and `excluded` (22,627), as befits a fault every 3 s and a period of 3 s. By the contract's judge, 2,372 of 40,340 questions soon after a finished meeting were refused.

| promise | what it judged | alarms | a doctored record that it caught |
| --- | --- | --- | --- |
| 1 | 14,112,462 facts owed at 2,756 starts; 449,407 readings; 19,445 spoiled facts | 0 | a fact gone after a restart; other bytes; a spoiled fact stored |
| 2 | 1,803,754 live facts that had to cross, on 7,782 sides of complete meetings | 0 | one that did not |
| 3 | 20,047 answers about a key that the device knew to be revoked or cut off | 0 | a yes for each of the two |
| 4 | 372 answers whose witness knew that | 0 | a yes |
| 5 | 18,756 rosters in force: none too low or in conflict, and no conflict unflagged | 0 | no roster, where one was held |
| 6 | all 66,108 answers, of which 2,005 came soon after a wipe | 0 | an answer after the period; one before any meeting that could catch it up |
| 9 | 9,438 revocations that had to cross | 0 | one that did not |
| 10 | 51 trusted devices answer in the end, and the whole ones have one digest | **1** | another digest |

It could not judge 445 sides of meetings, where a stop or a compaction came before the next listing. It takes any call to a device as one that may have caught it up. Promise 4 is thinly tried in the two fleets with partial devices: 10 of the 372.

### Its one alarm

At the end of `phones_mixed`, two devices of one machine had 18,761 live facts, and five elsewhere 18,760, with the same verdicts. The one more was a bulletin, dated in the second of its signer's last meeting with another machine.
Its next meeting passed it on, and neither device met the others again. So the recorder had stopped the meetings, which promise 10 needs. [The checker's page](../../verification/checker/README.md) states that case.

## What is promised, and what no record shows

| promised by | in the records | in none of them |
| --- | --- | --- |
| promises 1 to 6, 9 and 10 | kills, pauses, cuts, wipes, restores, damage and full disks | A real power cut: a kill keeps unsynced writes, so **a missing `fsync` would pass.** Failed reads and writes, a peer that lies, a clock that is set, and sleep |
| promises 7 and 11 | floods change no answer, and a team's allowance holds | bounds of memory and time; a million facts; the bounds of limit D |
| promise 8 | nothing is held that nobody asked for; five commands need `--yes` | what a prompt or the console shows |
| promise 12 | true reasons, and the cures of a meeting, a snapshot and `declare-current` | a rescue after faults; `no_recent_news`, `no_members_secret` |
| the README and the field guide | their commands, once and with no fault; a datagram of 106 bytes; partial devices answer as whole ones | every figure of speed, memory, disk and spread. The fleets have 11 to 15 lasting devices, not 40,000 |
| [the API](../../docs/api.md) and [the program](../../docs/cli.md) | cursors, events, export, audit, compaction, snapshots, handover, `keep`, `never_restored`, errors, exit codes, permissions | finding peers, the radio's budget, Bluetooth, a modem, keys at rest, and the console beyond its lock |
| [requests](../../docs/requests.md) and [bulletins](../../docs/bulletins.md) | one yes for a request, for two minutes; who signs a bulletin | sshd, TLS, `news_within`, and whether a yes has the right date |
| [behaviour](../../docs/behaviour.md) | replayed calls, outsiders' calls, meetings with 0.1.0, and conversion of its stores | that an outsider cannot tell devices apart; shares of airtime; older formats |
| [the bindings](../../docs/bindings.md) and packages | | all |

Other tests cover most of the last column: [the promises](../../docs/promises.md#what-else-the-manual-claims) say which. The checks of [`6f9ce921`](../results/promise-checks.md) and [`0928b383`](three-alarms-of-the-checker.md#every-run) came before this one.
