# What the fixes cost

"Before" is `d65c0dc`, and "after" is `fe23e1f`. Later commits, such as the fix of bug 9, are not in these figures, except where `a0d5887` is named.
The two ran in turn, three times each, on an otherwise idle virtual machine of 32 cores, with 3 million facts in each store. No run was left out.
[docs/costs.md](../../docs/costs.md) and [docs/scenarios.md](../../docs/scenarios.md) define the figures.

    git worktree add ../before d65c0dc && git worktree add ../after fe23e1f
    # In each checkout:
    scripts/compare prepare .
    scripts/costs measure . --only disk cold questions && scripts/compare play . --quick --twelve --limit 340    # run 1
    scripts/costs measure . --only cold questions && scripts/compare targets . --only meetings --limit 240       # runs 2 and 3

So in run 1 `meetings` had 7 cores, beside the other scenarios, and in runs 2 and 3 it had the machine to itself.
In run 1 of "after" the cores waited 62 s in all for their host, against 3 s for "before" and under 1 s in the other runs. That may be part of its worse times.

Cells give the median, and the range in brackets.

| | target | before | after | |
| --- | --- | --- | --- | --- |
| **a revocation is in force in `meetings`, slowest 1% of 350, in round trips** | 1.2 | 0.96 (0.95 to 0.99) | **1.46** (1.22 to 2.40) | **missed** in every run |
| the same, median | | 0.89 (0.89 to 0.90) | 0.99 (0.98 to 1.04) | |
| a sync, in times the floor, median | 1.3 | 1.27 (in each) | 1.30 (1.29 to 1.32) | **missed** in run 1 |
| the same, slowest 1% | 1.5 | 1.40 (1.40 to 1.43) | 1.44 (1.43 to 5.61) | **missed** in run 1 |
| a meeting with nothing to exchange, bytes | 2,500 | 2,474 (in each) | 2,474 (in each) | met |
| the same, round trips | 2.4 | 2.16 (2.16 to 2.17) | 2.17 (2.17 to 2.18) | met |
| **disk, bytes a fact** (one run) | 240 | 233 | **263** | **missed** |
| the same with rosters that change (one run) | 240 | 238 | 264 | **missed** |
| **a cold start and first meeting: MiB from disk**, with 8 MiB of readahead | 16 | 15.1 (14.7 to 15.1) | **20.2** (19.8 to 20.5) | **missed** |
| the same, MiB asked for | | 7.3 (7.2 to 7.6) | 69.3 (68.9 to 69.4) | |
| the same, ms | | 329 (301 to 335) | 458 (453 to 518) | |
| a warm start and first meeting, ms | | 59 (58 to 79) | 88 (78 to 99) | |
| a question about any team, median µs | | 39.5 (35.1 to 42.0) | 46.8 (44.5 to 57.6) | |
| a question that was asked lately, median µs | | 23.7 (21.8 to 24.0) | 28.8 (27.7 to 36.9) | |
| a question by the local API, mean µs | | 231 (228 to 251) | 297 (253 to 298) | |
| CPU seconds of all processes, the lab's included, in runs 2 and 3 | | 104, 101 | 176, 167 | |

## The twelve scenarios, shortened

One run each. Neither had a violation, and "after" refused no question or meeting that "before" did not. Both refused the same 3 of 9 questions in `stolen-tablet`.

**"After" did not finish two of them within the limit of 340 s**: `floods` stopped at 72 of 144 events, and `docked-admin` at 0 of 14. What was not reached was not checked. "Before" finished all twelve in about 215 s.

A pair is the median and the slowest 1%, which with fewer than 100 meetings is the slowest one.

| | scenario | before | after |
| --- | --- | --- | --- |
| a revocation is in force, round trips | `meetings-weak` (target: 1.2) | 1.06/1.14 | 1.10/1.42, **missed** |
| | `week-behind` (1.2) | 0.87/0.98 | 0.94/0.99 |
| | `floods` (8) | 0.87/0.98 (56 meetings) | 0.93/13.86 (28 meetings), **missed** |
| | `buried` | 0.88/1.13 | 1.05/3.81 |
| | `returning`; `returning-weak` | 0.97/0.98; 1.04/1.07 | 0.98/1.08; 1.09/1.12 |
| | `stolen-tablet` | 0.87/0.89 | 0.91/0.93 |
| honest facts beside a flood, ms | `floods` (2,000) | 600/841 | 709/1,129 |
| | `dead-floods` | 362/362 | 401/605 |
| | `docked-device`; `docked-admin` | 727; 518 | 698; not reached |
| facts in a cut meeting | `week-behind` (2,150); `day-behind-weak` (430) | 2,326; 432 | 2,323; 435 |
| a backlog on a fast link, slowest, s | `week-behind` (9, missed by both); `returning` | 16.1; 20.1 | 21.9; 26.8 |

### The two that did not finish

**`docked-admin` is slow, and not stuck.** Played as written at `62da296`, once and on a busy machine, it ended after 577 s, and every promise and expectation held.
Its first event, which hands a node a million junk facts, took 524 s. Three samples of that node's stack were all in `cut_off_cost_of_subtree`: since [the fix of bug 16](../bugs/bug-16-no-room.md), that is measured again for each fact that does not fit an admin's allowance.
Its later meetings beside the full subtree, of 131,704 facts, each took 9.2 MB and 11 to 12 s on the fast link, and brought nothing.
**`floods` was not played to its end**, and may or may not have the same cause.

Smaller floods did not show it. On another idle machine of 32 cores, only the `flood` lines of the two files were played by `meetsync-lab run`, all five at once, with a world of 100,000 facts and a smaller `count`.
Here the later commit is `a0d5887`. Each size ran once, and all ended with no violation. Cells give seconds for 25,000, 50,000 and 100,000 facts.

| flood | `d65c0dc` | `a0d5887` |
| --- | --- | --- |
| `floods`: enrollments | 0.9, 1.8, 3.4 | 0.8, 1.6, 3.2 |
| sybils | 0.9, 1.9, 3.7 | 1.0, 1.9, 3.6 |
| revocations | 3.2, 6.5, 11.9 | 3.1, 6.0, 11.2 |
| rosters | 1.1, 2.3, 4.8 | 1.1, 2.1, 5.9 |
| `docked-admin`: sybils | 0.9, 1.9, 3.8 | 0.9, 1.9, 3.7 |

## Again, at `7c17ffca`

That commit also has the orphans (bug 13), the card files, the spare's twin, and repairs that resume. It lacks the fixes of bugs 50 to 54, and of most from 140 on.
It ran in turn with `d65c0dc`, three times each, on an otherwise idle virtual machine of 32 cores, with 3 million facts. No run was left out, and none had a violation.

    scripts/costs measure . --only cold && scripts/compare targets . --only meetings --limit 200    # and `disk` in run 1

| | target | `d65c0dc` | `7c17ffca` | |
| --- | --- | --- | --- | --- |
| **a revocation is in force, slowest 1% of 350, in round trips** | 1.2 | 0.94 (0.94 to 0.95) | **1.25** (1.17 to 1.33) | **missed** in two runs |
| the same, median | | 0.89 (in each) | 0.98 (0.98 to 0.99) | |
| a sync, in times the floor, median | 1.3 | 1.26 (1.26 to 1.27) | 1.30 (1.29 to 1.30) | **missed** in run 1 |
| the same, slowest 1% | 1.5 | 1.41 (1.38 to 1.41) | 1.43 (1.43 to 1.44) | met |
| a meeting with nothing to exchange, bytes | 2,500 | 2,474 | 2,474 | met |
| **disk, bytes a fact** (one run) | 240 | 233 | **264** | **missed** |
| **a cold start and first meeting: MiB from disk** | 16 | 15.1 (15.0 to 15.2) | **29.6** (29.4 to 29.7) | **missed** |
| the same, ms | | 321 (286 to 330) | 620 (558 to 636) | |
| a warm start and first meeting, ms | | 68 (61 to 69) | 190 (164 to 190) | |
| CPU seconds of all processes, set-up included, in runs 2 and 3 | | 99, 92 | 259, 252 | |

The twelve scenarios and the floods were not played again.

## Again, at `64cc276a`

That commit has the hints in packed records (bug 207), the orphans' digest (216), and most other fixes up to bug 331. It lacks the last parts of bugs 2, 145 and 146, and the fixes from 350 on.
It was measured as `7c17ffca` was: in turn with `d65c0dc`, three times each, with the same commands. No run was left out, and none had a violation.

| | target | `d65c0dc` | `64cc276a` | |
| --- | --- | --- | --- | --- |
| **a revocation is in force, slowest 1% of 350, in round trips** | 1.2 | 0.94 (0.93 to 0.95) | **1.23** (1.18 to 1.24) | **missed** in two runs |
| the same, median | | 0.89 (in each) | 0.98 (in each) | |
| a sync, in times the floor, median | 1.3 | 1.27 (in each) | 1.30 (in each) | |
| **the same, slowest 1%** | 1.5 | 1.39 (1.39 to 1.42) | **3.68** (3.66 to 3.83) | **missed** |
| a meeting with nothing to exchange, bytes | 2,500 | 2,474 | 2,474 | met |
| **disk, bytes a fact** (one run) | 240 | 233 | **292** | **missed** |
| **a cold start and first meeting: MiB from disk** | 16 | 15.5 (15.2 to 15.9) | **46.8** (46.5 to 47.3) | **missed** |
| the same, ms | | 325 (299 to 345) | 1,459 (1,428 to 1,670) | |
| a warm start and first meeting, ms | | 65 (57 to 69) | 763 (606 to 781) | |

The twelve scenarios were then played once, shortened and side by side, on `64cc276a` alone (`scripts/compare play . --quick --twelve --limit 340`). All ran to their ends, in 262 s.
**Four had violations:** `buried` 1, `docked-device` 1, `dead-floods` 2 and `floods` 2. That is [bug 299](../bugs/bug-299-a-meeting-waits-while-orphans-are-listed.md). Only the first of each was printed, and that of `buried` only in part: none of those is a wrong answer.
In `floods` the slowest of 56 revocations took 14.5 round trips, against a target of 8, and the honest facts of one meeting of 52 did not all cross.

## Again, at `ad497ca0`

It was measured as `7c17ffca` was: in turn with `d65c0dc`, three times each, with the same commands, on an otherwise idle virtual machine of 32 cores. No run was left out, and none had a violation.
Here cells give runs 1, 2 and 3.

| | target | `d65c0dc` | `ad497ca0` | |
| --- | --- | --- | --- | --- |
| **a revocation is in force, slowest 1% of 350, in round trips** | 1.2 | 0.95, 0.95, 0.93 | **1.39**, 1.20, **1.23** | **missed** in two runs |
| the same, median | | 0.89 (in each) | 1.00, 0.99, 0.99 | |
| a sync, in times the floor, median | 1.3 | 1.27, 1.26, 1.27 | 1.30, 1.30, 1.29 | just met |
| the same, slowest 1% | 1.5 | 1.41, 1.39, 1.39 | 1.45, 1.46, 1.45 | met |
| a meeting with nothing to exchange, bytes | 2,500 | 2,474 (in each) | 2,496 (in each) | met |
| the same, round trips | 2.4 | 2.16, 2.17, 2.17 | 2.17, 2.18, 2.16 | met |
| **disk, bytes a fact** (one run) | 240 | 233 | **292** | **missed** |
| the same with rosters that change (one run) | 240 | 238 | **297** | **missed** |
| **a cold start and first meeting: MiB from disk** | 16 | 15.2, 15.4, 15.2 | **45.6, 42.8, 47.8** | **missed** |
| the same, MiB asked for | | 7.2, 7.5, 7.5 | 107, 106, 108 | |
| the same, ms | | 307, 285, 352 | 1,477, 1,417, 1,500 | |
| a warm start and first meeting, ms | | 59, 66, 59 | 685, 164, 629 | |
| CPU seconds of all processes, set-up included | | 97, 92, 94 | 237, 220, 218 | |

Why the warm start of run 2 was so much shorter is not known. The other scenarios, the floods and the time of a question were not measured in these runs.

## Again, at `327838b7`

It was measured as `ad497ca0` was, with the same commands. No run was left out, and none had a violation. It lacks the fixes from bug 800 on. Cells give runs 1, 2 and 3.
**The machine's host was busy:** the cores waited for it far longer in runs 1 and 2 of `327838b7` than in the others. That may be part of their worse times; how much is not known.

| | target | `d65c0dc` | `327838b7` | |
| --- | --- | --- | --- | --- |
| **a revocation is in force, slowest 1% of 350, in round trips** | 1.2 | 0.95, 1.00, 1.12 | **1.64, 1.91, 1.21** | **missed** in every run |
| the same, median | | 0.89, 0.89, 0.91 | 1.08, 1.13, 0.99 | |
| **a sync, in times the floor, median** | 1.3 | 1.27, 1.27, 1.28 | **1.34, 1.35**, 1.30 | **missed** in two runs |
| **the same, slowest 1%** | 1.5 | 1.39, 1.40, 1.49 | **1.83, 1.78**, 1.45 | **missed** in two runs |
| a meeting with nothing to exchange, bytes | 2,500 | 2,474 (in each) | 2,496 (in each) | met |
| the same, round trips | 2.4 | 2.17, 2.16, 2.17 | 2.17 (in each) | met |
| **disk, bytes a fact** (one run) | 240 | 233 | **295** | **missed** |
| the same with rosters that change (one run) | 240 | 238 | **297** | **missed** |
| **a cold start and first meeting: MiB from disk** | 16 | 15.2, 15.2, 15.4 | **46.4, 47.6, 37.8** | **missed** |
| the same, MiB asked for | | 7.4, 7.3, 7.6 | 108, 108, 98 | |
| the same, ms | | 374, 286, 379 | 1,453, 1,507, 1,052 | |
| a warm start and first meeting, ms | | 63, 64, 70 | 554, 595, 731 | |
| CPU seconds, user and system, by the shell's `time`; run 1 has `disk` | | 777, 84, 90 | 1,005, 215, 192 | |
| seconds that the cores waited for their host; the last has the twelve scenarios | | 7, 3, 25 | 119, 64, 8 | |

The twelve scenarios were then played once, shortened and side by side, on `327838b7` alone (`scripts/compare play . --quick --twelve --limit 340`). **All ran to their ends, in about 260 s, and none had a violation.**
A pair is the median and the slowest 1%.

| scenario | a revocation is in force, round trips | other figures |
| --- | --- | --- |
| `meetings` | 1.06/1.44, **missed** (1.2) | a sync: 1.31/1.58 times the floor, **missed** (1.3/1.5) |
| `meetings-weak` | 1.14/1.45, **missed** (1.2) | a sync: 1.27/1.40 |
| `week-behind` | 0.99/1.11 | 2,272 facts in a cut meeting; fast link 21.2 s, **missed** (9) |
| `day-behind-weak` | | 436 facts in a cut meeting; fast link 4.5 s |
| `returning` | 0.98/2.27 | 2,439 facts in a cut meeting; fast link 28.2 s |
| `returning-weak` | 1.10/1.30 | 560 facts in a cut meeting; fast link 4.0 s |
| `stolen-tablet` | 0.91/0.95 | |
| `floods` | 0.96/10.04, **missed** (8) | honest facts: 634/1,149 ms, and all crossed in all 52 meetings |
| `buried` | 1.06/1.25 | 748 facts in a cut meeting; not all honest facts crossed in the 2 timed meetings |
| `dead-floods` | | honest facts: 356/487 ms |
| `docked-device`; `docked-admin` | | honest facts: 1,047 ms; 784 ms |

## Not measured

Memory, writes to flash, the depot, the parts `month`, `meetings`, `behind` and `empty` of `scripts/costs`, 10 million facts, the scenarios as written with their `same` lines, and any phone or radio.
No other cost was traced to the fix that causes it.
