# The second design, against the first

This design has been replaced. [The current figures](README.md) are elsewhere.

The first design is `7e9863d`. The second is `72b4d76` for the scenarios and `46a2149` for the benchmarks. **Later commits changed the
meeting and its scheduler, and were not measured in this way.** Old and new ran in turn, three times each, on an otherwise idle virtual machine of 32 AMD EPYC cores,
with 3 million facts in each store. Jobs ran side by side and shared one disk. Each version's lab signs its own facts and judges its own nodes.

    git worktree add ../old 7e9863d && git worktree add ../new 72b4d76    # 46a2149 for bench-all
    scripts/compare prepare ../old ../new
    for run in 1 2 3; do scripts/compare play ../old ../new --quick --limit 240; done
    for run in 1 2 3; do scripts/bench-all ../old 150; scripts/bench-all ../new 245; done

**The second design is slower in ordinary use, and misses most of its targets for speed.** Cells give runs 1, 2 and 3.

## Scenarios, shortened

The gaps between meetings are shorter, there are no audits, and the four floods run at once. The flood of revocations has 300,000 facts
instead of a million. [docs/scenarios.md](../../docs/scenarios.md) defines the figures. Every event was played, and every question answered.

| | first design | second design | target |
| --- | --- | --- | --- |
| `meetings`: round trips to revocation, median | 1.74, 1.74, 1.74 | 1.90, 1.91, 1.91 | |
| slowest 1% | 1.78, 1.82, 3.76 | 2.09, 2.39, 2.09 | 1.9: **missed** |
| sync in times the floor, median | 1.27, 1.27, 1.27 | 1.38, 1.38, 1.38 | 1.35: **missed** |
| slowest 1% | 1.46, 1.41, 1.47 | 1.85, 2.01, 1.92 | 1.6: **missed** |
| nothing to exchange: round trips (bytes) | 2.23, 2.24, 2.23 (1,528) | 2.81, 2.82, 2.81 (1,613) | 3 (2 KB): met |
| `meetings-weak`: round trips to revocation, median | 1.81, 1.81, 1.81 | 2.02, 2.03, 2.03 | |
| slowest 1% | 1.87, 1.87, 1.87 | 2.14, 2.15, 2.14 | 1.9: **missed** |
| sync in times the floor, median | 1.27, 1.27, 1.27 | 1.36, 1.36, 1.36 | 1.35: **missed** |
| slowest 1% | 1.38, 1.38, 1.38 | 1.54, 1.55, 1.55 | 1.6: met |
| `week-behind`: facts in a cut meeting | 1,923, 1,923, 1,927 | 1,875, 1,840, 1,857 | 1,400: met |
| round trips to revocation, slowest | 1.78, 1.79, 1.78 | 2.10, 2.01, 1.94 | 5: met |
| its three meetings on a fast link, seconds | 8.6 8.8 5.8; 10.0 8.9 5.9; 9.2 8.9 6.5 | 27.9 28.4 11.6; 29.0 30.8 14.2; 32.0 29.8 12.2 | |
| `floods`, round trips to revocation, slowest: enrollments | 1.80, 1.83, 1.84 | 1.88, 2.05, 2.00 | 8: met |
| sybils | 1.78, 1.84, 1.79 | 1.90, 1.99, 2.34 | 8: met |
| rosters | 1.81, 1.83, 1.84 | 1.92, 1.95, 1.98 | 8: met |
| revocations | 3.73, 3.53, 3.45 | 7.00, 5.87, 8.68 | 8: **missed** once |
| `floods`, ms for 300 honest facts, slowest: enrollments | 779, 771, 773 | 974, 991, 996 | 2,000: met |
| sybils | 938, 964, 948 | 665, 676, 677 | 2,000: met |
| rosters | 759, 754, 751 | 839, 863, 847 | 2,000: met |
| revocations | 964, 931, 957 | unfinished in 4, 5 and 5 of 13 meetings | 2,000: **missed** |
| violations | 0, 0, 0 | 4, 5, 5 | 0: **missed** |
| CPU seconds of the whole run, the lab's included | 779, 815, 821 | 1,070, 1,124, 1,181 | |

All violations are in the flood of revocations. The first of each run is its first meeting, which was cut where the script expects it to be partial.
All 430 meetings of `meetings` and of `meetings-weak` were complete in every run. The machine's cores waited for their host 0.7, 3.5 and 0.8 s
in all in the first design's runs, and 0.8, 6.8 and 13.9 s in the second's. That may add to the slowest 1%, but the quietest run misses too.

## The phone's budget

| | first design | second design | target |
| --- | --- | --- | --- |
| after everyday meetings: idle MiB | 9.6, 9.6, 9.6 | 10.0, 9.9, 10.0 | 16: met |
| peak MiB | 10.9, 11.3, 10.8 | 10.7, 10.8, 10.9 | 64: met |
| CPU while idle | 0 | 0 | 0: met |
| a flood of a million (the second design takes 20.6 MB of it): peak MiB | 35.8, 35.6, 34.4 | 21.7, 21.8, 21.4 | 64: met |
| idle MiB afterwards | 9.4, 9.5, 9.3 | 11.9, 11.5, 11.1 | 16: met |
| 64 hostile peers at once: peak MiB | no such benchmark | 50.2, 51.8, 51.6 | 64: met |
| start to end of first meeting, ms: warm | 72, 62, 65 | 92, 80, 93 | |
| cold | 442, 469, 427 | 579, 506, 526 | |
| a 300-fact meeting, in times its signatures' CPU: unshaped | 3.8, 3.7, 3.9 | 4.8, 5.6, 4.7 | 3: **missed** by both |
| standard link | 5.1, 5.6, 5.3 | 6.7, 6.0, 6.2 | 3: **missed** by both |
| catching up on 140,000 facts, facts a second: 1 core | 10,412, 10,430, 10,998 | 6,183, 6,658, 6,640 | |
| 4 cores | 15,207, 15,888, 17,113 | 7,750, 8,324, 8,088 | |
| in % of bare signature checking: 1 core | 45, 33, 34 | 19, 21, 21 | 70: **missed** by both |
| 4 cores | 16, 15, 16 | 6.7, 7.4, 7.5 | 70: **missed** by both |

With 64 liars (second design only). Each figure is the worse of the victim on one core and on four.

| they send | peak MiB (64) | idle MiB afterwards (16) | slowest of 20 honest meetings, ms |
| --- | --- | --- | --- |
| rosters | 33.4, 33.6, 33.8 | 13.6, 13.4, 13.9 | 355, 349, 356 |
| signatures | 34.3, 36.2, 34.9 | 14.3, 14.9, 14.1 | 340, 483, 364 |
| empty parts | 16.9, 16.7, 17.1 | 11.3, 11.5, 11.6 | 1,059, 622, 674 |
| deep spans | 38.0, 38.7, 38.3 | 23.8, 24.7, 25.1: **missed** | 406, 210, 323 |
| wants | 30.5, 26.9, 25.6 | 17.1, 17.1, 16.4: **missed** | 297, 257, 177 |
| agreements | 39.3, 39.4, 39.5 | 30.3, 30.2, 31.0: **missed** | 189, 160, 291 |

## Verdicts

CPU time, in times the easier case; the target is 2. Each run has seven jobs, one for each flood, and a range is over those.
The second design's job with junk revocations ended in time only in run 2 (239 s; the first design's took 72 to 77 s, but has no first question to measure).

| | first design | second design | |
| --- | --- | --- | --- |
| revoking the busiest admin, against a device | 1.05-1.28, 1.07-1.17, 1.06-1.28 | 1.01-1.14, 1.02-1.17, 1.00-1.14 | met |
| 3 million facts against 100,000: one more fact | 0.99-1.07, 1.00-1.05, 1.01-1.06 | 1.03-1.09, 1.03-1.09, 1.03-1.06 | met |
| a question | 1.69-1.77, 1.67-1.76, 1.61-1.73 | 1.94-2.23, 1.86-2.02, 1.92-2.06 | **missed** in 6 of 19 jobs |
| a flood of a million in the team, against none: one more fact | 1.03-1.07, 1.03-1.07, 1.04-1.07 | 2.44-3.13, 2.27-3.57, 2.21-2.92 | **missed** |
| the same, once the flooder is revoked | 1.01-1.06, 1.03-1.07, 1.03-1.09 | 3.29-4.03, 3.17-3.81, 3.28-4.06 | **missed** |
| a question, the worst flood, revoked or not | 1.70, 1.69, 1.68 | 1.24, 1.23, 1.22 | met |

The first question after a restart, when a team's admin has spent its allowance on conflicts (second design only). CPU ms: the median of 5 restarts, and the slowest.
All are within the 100 ms, with little to spare.

| shape | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| `one-signer` | 86 (97) | 76 (97) | 70 (72) |
| `many-signers` | 73 (74) | 85 (98) | 73 (75) |
| `deep-repeats` | job unfinished | 59 (60) | job unfinished |
| `signer-each` | 69 (72) | 52 (61) | 57 (76) |
| `deep-signers` | 75 (89) | 72 (73) | 71 (72) |
| `revoked-signers` | 47 (51) | 43 (44) | 45 (45) |
| `interleaved` | 54 (81) | 54 (55) | 54 (60) |

`bench revoked` (second design only). CPU ms of the easy case, then the hard one; the target is 2 times.

| | run 1 | run 2 | run 3 | |
| --- | --- | --- | --- | --- |
| 10,000 revoked keys: start-up | 28.3, 35.2 | 23.8, 27.5 | 24.9, 36.0 | met |
| its first 300-fact meeting | 75.4, 83.0 | 64.6, 74.3 | 76.7, 88.5 | met |
| a new fact | 0.76, 0.87 | 0.69, 0.78 | 0.85, 0.96 | met |
| the next question | 0.33, 0.39 | 0.33, 0.34 | 0.41, 0.41 | met |
| revoking a key with 100,000 enrollments by one sponsor: up to the changed answer | 1.04, 0.98 | 1.23, 1.11 | 1.14, 0.90 | met |
| the meeting that carries it | 4.33, 3.68 | 3.59, 3.82 | 3.59, 3.54 | met |
| with all later work | 6.67, 5.53 | 5.96, 6.44 | 5.55, 5.56 | met |
| the same with a sponsor each: up to the changed answer | 1.14, 7.19 | 0.91, 11.1 | 1.18, 6.15 | **missed** |
| the meeting that carries it | 4.54, **24,662** | 3.32, **24,723** | 4.55, **24,424** | **missed** |
| with all later work | 6.98, 27,885 | 5.13, 24,740 | 7.19, 24,435 | **missed** |

Not measured again: the month of use, other sizes of store, the rivals, `harder-floods`, and fleets.

## Scenarios, as written

One run each, with audits, on a machine loaded to two or three times its cores. So these show what holds, and not how fast it is.

    meetsync-lab run scenarios/NAME.jsonl --out OUT

| scenario | at | result |
| --- | --- | --- |
| `stolen-tablet`, `meetings`, `meetings-weak`, `week-behind`, `dead-floods` | `bb29f89` | pass |
| `returning`, `returning-weak` | `bb29f89` | pass: every question is answered after one meeting |
| `docked-device`, `docked-admin` | `bb29f89` | pass: the victim takes 4.2 and 32.5 MB, of 8 and 64 |
| `buried` | `bb29f89` | passes. The slowest revocation took 8.1 round trips, against 8 |
| `buried` and `dead-floods` with their floods scaled to a million facts | `bb29f89` | pass. The slowest revocation took 9.0 round trips |
| `floods` | `53b907d` | passes; honest facts took up to 1.85 s |
| `floods` | `bb29f89` | **fails**: 3 violations, all in the flood of revocations |
| `floods`, its four floods side by side | `37ea74b` | enrollments, sybils and rosters pass. **Revocations fail in 3 meetings**, which were cut at 2 s before all honest facts had crossed. Every revocation was in force within 7.3 round trips |

With 60,000 junk revocations `37ea74b` passes, in 1.5 to 1.7 s. The likely cause of the step back is that a span which must be divided now waits for room
([one-reconciler](../decisions/one-reconciler.md)), so the honest facts in the flooder's own region are found late. That was not confirmed at full size.
