# Fixing the bugs of 0.2.0: the count and the cost

## Up to `98351676`

| | bugs | fixed | partly | open |
| --- | --- | --- | --- | --- |
| found by the checks of 0.2.0 (2001 to 2073) | 38 | 32 | 5 | 1 |
| numbered since (from 2100). About ten were admitted before, with no number | 107 | 66 | 7 | 34 |
| older ones whose state has changed | 15 | 8 | 7 | |

The README then listed 132 known issues, of which 30 had no marked test. Of the 43 scripts of the first checks, 41 passed at `c342c146`. The other two show bug 2030.

**Fixes bred 35 of these bugs,** or brought them back: 2150, 2151, 2250 to 2255, 2260, 2302, 2303, 2350, 2353 to 2355, 2452 to 2454, 2460, 2462, 2551, 2552, 2653, 2720, 2721, 2724, 2770 to 2772, 2774, 2775 and 2780 to 2783.
Twelve were open then: 2260, 2353 to 2355, 2452 to 2454, 2460, 2462, 2770, 2772 and 2774. Two corrections were undone, since they bred wrong yeses (2353; 2770 with 2774).
Every group of fixes failed its first independent check, and every group of corrections its second.

### What it cost

`5bb82a7d` and `e292d143` took turns on an idle machine with 32 cores, three times each: `python3 scripts/speed measure . --only meetings flash`, with `--only week` beside it on other cores. The later corrections were not measured.

| | 0.2.0 | with the fixes |
| --- | --- | --- |
| slowest 1% of revocations, round trips | 1.07, 1.13, 1.06 | 1.06, 1.08, 1.09 |
| the same on a phone's flash | 1.26, 1.47, 1.31 | 1.24, **1.62**, 1.23 |
| a week's backlog, s | 11.0, 6.8, 7.5 | 8.8, 7.7, 6.9 |
| an idle meeting of whole devices, bytes | 2,496 | 2,496 |

## Up to `2d3048cc`

| | bugs | fixed | partly | open |
| --- | --- | --- | --- | --- |
| newly numbered (from 3000) | 55 | 34 | 4 | 17 |

Of the 132 known issues, 39 have left the list, although five of those leave a rest under a new number (3100, 3303, 3422 for two, 3442). Bug 178 left because it could not be brought about. The README then listed 115, of which 26 had no marked test.

**Fixes bred 18 of the new bugs:** 3301, 3302, 3304, 3320, 3322, 3340, 3360 to 3362, 3380, 3381, 3400 to 3402, 3421, 3423, 3440 and 3441. Four were open then: 3302, 3304, 3320 and 3402. The fix of 771 was undone.
Every group of fixes again failed its independent check. Most corrections were made by whoever checked, and have had no check of their own.

### What it cost

`5bb82a7d` and `20b42e78` took turns as above, without `week`. The last corrections were not measured.

| | 0.2.0 | with the fixes |
| --- | --- | --- |
| slowest 1% of revocations, round trips | 1.12, 1.07, 1.08 | 0.99, 1.08, 1.00 |
| the same on a phone's flash | 1.22, 1.21, 1.22 | **1.23, 1.25, 1.25** |
| honest questions refused just after a contact, % | 0.053 | 0.053 |
| the same within the hour after | 0.46 | 0.46 |

The refusals are from one run each of `meetsync-lab bench refusals --seed 1 --devices 80 --days 3 --systems android`, at `260534a6`. It has kills and boots, but no damage or full subtree, so it misses most of the refusals that the fixes add. Each bug's file names those.

## Up to `35cc2def`

| | bugs | fixed | partly | open |
| --- | --- | --- | --- | --- |
| newly numbered (from 4000) | 67 | 35 | 8 | 24 |

Of the 115 known issues, 22 have left the list: 8, 32, 590, 763, 992, 1581, 1740, 1750, 1900, 2022, 2304, 3000, 3152, 3303, 3304, 3305, 3385, 3400, 3402, 3420, 3422, 3460. Bugs 1750 and 2022 left after a new measurement, with no new code. Bug 3422 leaves a rest as 4350, and the files of 590, 763, 1581, 1740, 3000 and 3420 name narrow rests. The README then listed 124, of which 17 had no marked test.

**Fixes bred 11 of the new bugs,** or made them likely: 4050, 4351 to 4353, 4420, 4440 to 4442, 4460, 4520 and 4521. Four were open then: 4352, 4353, 4442 and 4521. Bugs 4502, 4504 and 4522 to 4524 later proved to be mistakes of the judges and the lab.
The fixes of 3320 and 4201 bred wrong answers, and were undone. Most corrections were again made by whoever checked, and have had no check of their own.

Of about 7,000 fresh seeds over all modes, 4 failed at `2d3048cc`. Of 13,800 at `123f97a4`, 15 did. Seven of those were bug 4520, and the others are 4500 to 4504 and 4521 to 4523.

Three changes to tests were read by someone other than their authors, and accepted: seed 66 of `--at-home` as the marked test of bug 4000, the frozen bytes of `Lacks`, and what bug 4500's judge demands of a backup.

Of the 43 scripts of the first checks, 40 pass at `cb54fea6`. Two show bug 2030. One uses `deputy accept --yes`, and passes with the changelog's upgrade step.

### What it cost

`5bb82a7d` and `cb54fea6` took turns as above. The last corrections were not measured, nor was the share of honest questions refused.

| | 0.2.0 | with the fixes |
| --- | --- | --- |
| slowest 1% of revocations, round trips | 1.08, 1.02, 1.02 | 1.01, 1.04, **1.20** |
| the same on a phone's flash | 1.21, 1.24, 1.18 | 1.21, **1.27, 1.25** |
| a whole sync on flash, times the least possible | 1.42, 1.42, 1.42 | **1.49, 1.48, 1.48** |
| a week's backlog, at `af85dd9b`, s | 7.0, 6.2, 6.1 | 6.2, 6.9, **7.5** |
| processor time of the meetings' benchmark, s | 314, 322, 329 | **405, 385, 381** |
| an idle meeting, bytes | 2,496 | 2,496 |

A meeting that brings one roster writes 45 KB, where it wrote 0.4 KB, since the index is flushed (bug 371). That is the likeliest cause of the rise, but it was not measured by itself.

## Since then

| | bugs | fixed | partly | open |
| --- | --- | --- | --- | --- |
| newly numbered (from 5000) | 41 | 26 | 7 | 8 |

Three independent checks found 16 of them. Six were mistakes of judges or tests: 5260, 5291, 5400 to 5402 and 5461.

Sixteen known issues have left the list. Ten were fixed: 1761, 4051 (but for 5520), 4302, 4352, 4353, 4442, 4461, 4481, 4503 and 4521. Six were mistakes of the judges and the lab: 4501, 4502, 4504 and 4522 to 4524. Six rests that only their files had admitted have joined it: 590, 763, 1581, 1740, 3000 and 3420.

**Fixes bred 10 of the new bugs:** 5262, 5400, 5401, 5420, 5440, 5460, 5461, 5480, 5501 and 5503. Two are open: 5440 and 5503. They also loosened a bound (5370), made 5500 likelier, and may have bred 5263 and 5403, which are open. The fixes of 496, and of 31 with 1030, were undone.

Of about 17,000 fresh seeds over all modes while the fixes came in, 19 failed. Of the first 4,300 at `1a97b136`, after the last fix, 7 did: four are bug 5403, and in three a device needs an operator. Four earlier seeds of that kind were traced to bug 4000.

Of the 43 scripts of the first checks, 42 pass at `1a97b136`. The other needs the changelog's step for `deputy accept --yes`.

A record of 81,820 questions to real daemons under faults, at `cad1a823`, has no wrong answer and no loss outside the stated limits and known issues. It has refusals that its checker could not explain (bug 5403).

## The whole round

| bugs | found | fixed | partly | open | bred by fixes |
| --- | --- | --- | --- | --- | --- |
| of the first checks (2001 to 2073) | 38 | 34 | 4 | 0 | |
| from 2100 | 108 | 93 | 8 | 7 | 35 |
| from 3000 | 55 | 42 | 10 | 3 | 18 |
| from 4000 | 67 | 50 | 11 | 6 | 11 |
| from 5000 | 41 | 26 | 7 | 8 | 10 |
| all | 309 | 245 | 40 | 24 | 74 |

Those are the rows of [the index](../bugs/README.md). With the older bugs, the README lists 129 known issues, of which 20 have no marked test:

| kind | known issues |
| --- | --- |
| something acknowledged can be lost | 7 |
| a wrong yes | 43 |
| other wrong answers, and security | 15 |
| a device stops | 15 |
| a stall or a needless refusal | 36 |
| memory, disk and false messages | 13 |

### What it cost

`5bb82a7d` and `54b2f64a` took turns as above. The last corrections were not measured, among them bug 5540's, which changes how long facts share the link. The latest figures for a week's backlog are in the table above.

| | 0.2.0 | with the fixes |
| --- | --- | --- |
| slowest 1% of revocations, round trips | 1.02, 1.03, 1.02 | **1.10**, 1.01, 0.99 |
| the same on a phone's flash | 1.24, 1.25, 1.30 | **1.32**, 1.29, 1.23 |
| a whole sync on flash, times the least possible | 1.42, 1.43, 1.42 | **1.49, 1.48, 1.47** |
| processor time of the meetings' benchmark, s | 340, 343, 349 | **396, 401, 390** |
| an idle meeting, bytes | 2,496 | 2,496 |
| honest questions refused just after a contact, % | 0.053 | 0.053 |
| the same within the hour after | 0.46 | 0.46 |

The refusals are from one run at `1a97b136`, by the command above, against the earlier run of 0.2.0. That has no damage or full disk, and so misses most of the refusals that the fixes add.

## Not done

- The store's raw lookups are not private.
- 50,000 fresh seeds have not run.
- `scripts/check-promises` fails, and has not run whole. At `1a97b136`, `plain` and `phones_full` passed, and `strict` failed only under limits. `dialing` fails by bug 5320.
- Nothing was built for bugs 284, 569, 721, 756, 991, 993, 1240, 1522, 3100, 3101, 4000 and 5502, among others.
