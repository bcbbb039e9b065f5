# Speed against 0.1.0

`867e3b94` (0.1.0) and `c36e6ad0` in turn, with 3 million facts and no warm-up, on a virtual machine of 32 cores (AMD EPYC, ext4) that ran nothing else.
Most rows gained, and **most targets are missed**. The everyday rows were measured [again at `2ba068df`](#again-at-2ba068df), and all rows [on the last code](#at-c588430d-and-215e0d4c).

**`harder-floods` failed on `c36e6ad0`,** in its only run, and passed on 0.1.0. The report was cut short:
"harder-floods-2, line 9: expected partial, but got cut: d6485 lacks 500051 fact". That is the second meeting of 2 s beside 500,000 sybil facts, in which all honest facts must cross. Its history was not kept, and the cause is not known. Every other group that ended passed its checks.
At `ae546e76`, which mends two ways for a flood to turn a partial meeting into a cut one (bug 1242), it passed all three runs, with 3.52, 3.72 and 3.65 round trips. Those ran on another machine, and not in turn with 0.1.0. It has since failed again, and is [bug 1900](../bugs/bug-1900-reviews-beside-a-flood.md).

Each cell lists every run, in order. **Rows with one figure ran once,** for lack of time. The ratio is the new median over the old, and "met" judges the median of the runs.

## Revocations

In round trips until in force, median/slowest 1%. The ratio and the target are for the slowest 1%.
A run has about 350 samples in the three kinds of `meetings`, and 200 in the crowd. The others have 6 to 56, so their slowest 1% is the single slowest.

| | 0.1.0 | `c36e6ad0` | ratio | target | met |
| --- | --- | --- | --- | --- | --- |
| `meetings` | 1.05/1.37; 1.06/1.44; 1.04/1.38 | 0.86/1.32; 0.87/1.38; 0.86/1.24 | 0.96 | 0.8 | **no** |
| `week-behind` | 0.96/1.25 | 0.79/0.84 | 0.67 | 0.8 | **no** |
| `meetings-weak` | 1.14/1.38 | 0.89/1.22 | 0.88 | 0.9 | **no** |
| `meetings`, 10 ms fsync | 2.16/2.47; 2.16/2.52; 2.14/2.39 | 1.01/1.36; 1.01/1.45; 1.01/1.44 | 0.58 | 1.1 | **no** |
| 25 at once | 2.16/3.02; 2.15/3.10; 2.10/2.94 | 1.96/2.57; 2.02/2.65; 2.03/2.66 | 0.88 | 2.1 | **no** |
| 200 at once | 6.80/7.63; 7.41/8.37; 5.94/8.92 | 5.02/7.81; 5.13/7.15; 4.86/7.14 | 0.85 | 4.5 | **no** |
| 300 at once | stopped; stopped; 15.72/18.60 | 6.58/8.56; 6.53/8.26; 6.43/8.76 | 0.46 | 6.5 | **no** |
| `floods` | 0.97/10.15 | 0.79/3.93 | 0.39 | 4 | yes |
| `harder-floods` (failed, see above) | 1.10/5.39 | 0.96/4.52 | 0.84 | 4 | **no** |
| the worst saved flood, simulated | 25.82; 25.82; 25.82 | 1.88; 1.88; 1.88 | 0.07 | 8 | yes |
| after a start | 1.79/2.28; 2.06/2.89; 1.80/2.69 | 0.81/1.44; 0.79/1.25; 0.79/2.49 | 0.54 | 1.5 | yes |
| during a merge | 2.67/3.99 | 1.70/2.42 | 0.61 | 1.5 | **no** |
| during a backlog | 0.97/1.21 | 0.85/1.40 | 1.16 | 1.5 | yes |
| 200 carriers, 100,000 facts | 9.50/17.36; 13.80/28.60; 9.84/25.41 | 3.53/10.10; 4.18/10.43; 4.05/10.13 | 0.40 | 8 | **no** |
| sync over its floor, median: `meetings` | 1.31; 1.31; 1.30 | 1.29; 1.30; 1.29 | 0.98 | 1.3 | yes |
| the same, `meetings-weak` | 1.27 | 1.27 | 1.00 | 1.3 | yes |
| the same, 10 ms fsync | 2.02; 2.01; 2.01 | 1.43; 1.44; 1.42 | 0.71 | 1.4 | **no** |
| an idle meeting, bytes | 2496; 2496; 2496 | 2496; 2496; 2496 | 1.00 | 2500 | yes |

One run of three missed after a start. The slowest call during a backlog is worse than in 0.1.0. The worst flood is a replay, and no new search.
The rows for a merge and a backlog include the time that the script took to page through other arrivals, which `223777e0` has since taken out.

## Costs

| | 0.1.0 | `c36e6ad0` | ratio | target | met |
| --- | --- | --- | --- | --- | --- |
| a week, 4 cores, s | 18.15; 19.97; 18.54 | 7.48; 8.12; 7.79 | 0.42 | 3 | **no** |
| a week, 10 ms fsync, s | 53.00; 59.75; 50.66 | 8.48; 9.71; 8.40 | 0.16 | 4 | **no** |
| a week, 1 core, s | 29.14; 28.83; 24.58 | 13.98; 16.53; 15.36 | 0.53 | 8 | **no** |
| a week, peak MiB | 22.83; 22.07; 22.13 | 38.23; 37.38; 38.59 | 1.73 | 64 | yes |
| idle MiB | 12.32; 12.42; 12.86 | 12.15; 12.14; 12.07 | 0.98 | 16 | yes |
| a meeting of 0 facts, CPU ms | 3.15; 3.17; 2.78 | 2.94; 3.59; 3.19 | 1.01 | 2 | **no** |
| of 30 | 16.01; 15.42; 12.30 | 12.53; 12.83; 12.47 | 0.81 | 6 | **no** |
| of 300 | 88.98; 81.19; 74.62 | 50.86; 54.34; 55.65 | 0.67 | 28 | **no** |
| fsyncs for 300 | 42; 42; 42 | 6; 6; 6 | 0.14 | 6 | yes |
| depot, meetings a second | 27.0 | 32.3 | 1.20 | 100 | **no** |
| depot, CPU ms a meeting | 35.8 | 30.2 | 0.84 |  |  |
| a start and a meeting, warm, ms | 681; 766; 810 | 67.11; 74.94; 77.22 | 0.10 | 60 | **no** |
| its CPU until idle, ms | 716; 752; 794 | 147; 146; 140 | 0.19 |  |  |
| cold, ms | 1534; 1648; 1404 | 473; 570; 392 | 0.31 |  |  |
| cold, MiB read by then | 105; 106; 104 | 18.29; 18.25; 18.28 | 0.17 | 16 | **no** |
| cold, MiB read until idle | 183; 183; 183 | 89.53; 89.49; 89.52 | 0.49 | 16 | **no** |
| bytes a fact, whole folder | 314; 314; 314 | 320; 320; 320 | 1.02 | 260 | **no** |
| `status` after new facts, ms | 98.46; 94.11; 85.71 | 8.15; 7.95; 8.00 | 0.09 |  |  |
| a question, library, CPU µs | 41.4; 53.8; 43.2 | 5.21; 4.48; 4.56 | 0.11 | 20 | yes |
| a question, local API, CPU µs | 229; 267; 236 | 214; 202; 180 | 0.86 | 60 | **no** |
| an empty device, s | 220 | 111 | 0.50 | 55 | **no** |
| its peak MiB | 25.76 | 42.38 | 1.65 | 64 | yes |
| `provision`, s | 277 | 88.08 | 0.32 | 45 | **no** |
| its peak MiB | 65.16 | 48.96 | 0.75 | 64 | yes |
| `import`, s | 297 | 132 | 0.44 | 55 | **no** |
| its peak MiB | 70.23 | 43.33 | 0.62 | 64 | yes |
| `audit`, s | 88.44 | 43.65 | 0.49 | 40 | **no** |
| its peak MiB | 167 | 63.96 | 0.38 | 128 | yes |
| `export`, s | 77.51 | 13.49 | 0.17 | 15 | yes |
| its peak MiB | 26.91 | 36.68 | 1.36 | 64 | yes |
| `compact`, nothing to drop, s | 404 | 5.15 | 0.01 | 45 | yes |
| its peak MiB | 35.43 | 14.12 | 0.40 | 64 | yes |
| `compact`, some cut off, s | 418 | 57.07 | 0.14 | 45 | **no** |
| its peak MiB | 90.47 | 56.42 | 0.62 | 64 | yes |

The folder is 2% larger, and a backlog, an empty device and `export` take more memory. A meeting of 0 or 30 facts shows no gain beyond the spread of the runs.
0.1.0 took 18.5 s for a week here, and 11.5 s where the targets were set. Scaled by that, the new 7.8 s would be 4.8, which still misses.

## How it ran

In each checkout, with the newer one's script, as it was then:

    sed -i 's/while enough + 1 < too_many/while false/' crates/meetsync-lab/src/bench/costs/depot/mod.rs
    python3 ../new/scripts/speed prepare .
    taskset -c CORES python3 ../new/scripts/speed TABLE . --only GROUP

The first line skips the lab's search for the depot's rate "in time". That comes after "all at once", the only one reported.
A line's groups ran side by side on these cores, and shared the disk and the memory. Alone they may be faster, above all `weak` beside the floods, and the depot, which had 6 cores for its usual 12.

| runs | `revocations` | `costs` |
| --- | --- | --- |
| all three | `meetings` 0-7 and `flash` 8-15, then `crowd` 0-15; `many` 28-31; `start` and `worst` 16-21, once free | `meetings`, `start` and `questions` in turn 16-21; `week` 22-27 |
| then, in the first | `floods` 0-9; `harder` 10-17; `behind` 18-21; `weak` 22-25; `merge`, then `backlog` 26-31 | |
| then, in the second | | `bundle` 0-3; `compact` 4-7; `compact-cut` 8-11; `empty` 12-17; `provision` 18-21; `audit` 22-25; `depot` 26-31 |

Preparing both at once takes 7 minutes. On 0.1.0 the three lines take about 4, 4 and 7 minutes.

## Runs that gave no figures

- A first attempt, against `5d4a93fc`, allowed `--only everyday` and `--only quiet` 130 s each. That was a guess, and stopped all six runs before they printed a table. The script now also prints each figure as it comes.
- A limit of 240 s twice stopped 0.1.0 during 300 revocations.
- A second run of the depot, both floods and `week-behind`, on `c36e6ad0` alone, ran out of time after about a minute.

## Again at `2ba068df`

The same kind of machine, three times in turn with 0.1.0, with no warm-up. Every run passed its checks, and none is left out. Cells and units are as above.
The slowest 1% of revocations [gained](../decisions/slowest-percent.md#measured-on-an-idle-server), but **every target here that `c36e6ad0` missed is still missed.**

| | 0.1.0 | `2ba068df` | ratio | target | met |
| --- | --- | --- | --- | --- | --- |
| `meetings` | 1.01/1.33; 1.03/1.38; 1.04/1.38 | 0.85/1.06; 0.85/1.03; 0.83/1.01 | 0.75 | 0.8 | **no** |
| `meetings`, 10 ms fsync | 2.14/2.49; 2.14/2.35; 2.14/2.37 | 1.01/1.22; 1.00/1.22; 0.98/1.22 | 0.51 | 1.1 | **no** |
| `meetings-weak` | 1.11/1.28; 1.11/1.31; 1.11/1.30 | 0.87/0.99; 0.87/1.03; 0.87/1.02 | 0.78 | 0.9 | **no** |
| sync over its floor, median: `meetings` | 1.30; 1.30; 1.31 | 1.29; 1.28; 1.28 | 0.98 | 1.3 | yes |
| the same, 10 ms fsync | 2.01; 2.02; 2.01 | 1.43; 1.42; 1.41 | 0.71 | 1.4 | **no** |
| the same, `meetings-weak` | 1.27; 1.27; 1.27 | 1.27; 1.27; 1.27 | 1.00 | 1.3 | yes |
| an idle meeting, bytes, in all three | 2496; 2496; 2496 | 2496; 2496; 2496 | 1.00 | 2500 | yes |

| | 0.1.0 | `2ba068df` | ratio | target | met |
| --- | --- | --- | --- | --- | --- |
| a week, 4 cores, s | 19.16; 18.57; 16.83 | 6.93; 6.19; 7.11 | 0.37 | 3 | **no** |
| a week, 10 ms fsync, s | 45.64; 46.34; 54.38 | 8.54; 8.00; 7.82 | 0.17 | 4 | **no** |
| a week, 1 core, s | 24.16; 24.02; 23.86 | 14.54; 13.61; 14.09 | 0.59 | 8 | **no** |
| a week, peak MiB | 21.79; 21.69; 21.27 | 37.45; 38.51; 38.64 | 1.78 | 64 | yes |
| idle MiB | 12.19; 12.50; 12.32 | 11.89; 12.66; 12.01 | 0.97 | 16 | yes |
| a meeting of 0 facts, CPU ms | 2.56; 3.03; 3.02 | 3.09; 2.62; 2.90 | 0.96 | 2 | **no** |
| of 30 | 13.36; 12.66; 13.23 | 11.34; 11.89; 12.22 | 0.90 | 6 | **no** |
| of 300 | 69.03; 69.86; 70.60 | 49.89; 48.35; 49.85 | 0.71 | 28 | **no** |
| fsyncs for 300 | 42; 42; 42 | 6; 6; 6 | 0.14 | 6 | yes |
| depot, meetings a second | 20.7 | 35.7 | 1.72 | 100 | **no** |
| depot, CPU ms a meeting | 47.8 | 27.9 | 0.58 |  |  |
| a start and a meeting, warm, ms | 433; 608; 614 | 74.22; 70.38; 71.66 | 0.12 | 60 | **no** |
| its CPU until idle, ms | 564; 603; 635 | 138; 121; 131 | 0.22 |  |  |
| cold, ms | 999; 1567; 992 | 444; 468; 449 | 0.45 |  |  |
| cold, MiB read by then | 98.43; 108; 99.43 | 17.59; 17.58; 17.58 | 0.18 | 16 | **no** |
| cold, MiB read until idle | 183; 183; 183 | 88.89; 88.88; 88.88 | 0.49 | 16 | **no** |
| bytes a fact, whole folder | 314; 314; 314 | 313; 313; 313 | 1.00 | 260 | **no** |
| `status` after new facts, ms | 78.66; 91.52; 80.15 | 5.73; 5.92; 5.91 | 0.07 |  |  |
| a question, library, CPU µs | 40.3; 52.0; 55.0 | 5.03; 4.44; 4.63 | 0.09 | 20 | yes |
| a question, local API, CPU µs | 232; 238; 252 | 177; 158; 166 | 0.70 | 60 | **no** |

A backlog still takes more memory than in 0.1.0. An idle meeting's CPU, idle memory, the folder's size, and a sync without the flash are much the same.
The depot ran only in the first pair, for lack of time. Its ratio is rough: 0.1.0 gave 20.7 here on 12 cores, and 27.0 above on 6.
The other rows above, such as the floods and the jobs on a whole store, were not run again.

The checkouts were prepared as above, which took 9 minutes. A run was these lines, one after the other. A line's groups ran side by side on cores of their own, with nothing else beside them.

    python3 ../new/scripts/speed revocations . --only meetings flash weak
    python3 ../new/scripts/speed costs . --only week meetings questions start
    python3 ../new/scripts/speed costs . --only depot

They take about 235, 80 and 170 s, and on 0.1.0 235, 140 and 180 s. Over a whole run, the machine's cores waited for its host's for 1.7, 11.9 and 0.7 s on 0.1.0, and for 7.7, 1.1 and 0.5 s on `2ba068df`.

## At `c588430d` and `215e0d4c`

Two benchmarks of under an hour each, on two more machines of that kind. [The results](../results/release-0.2.0/README.md) are the second, with the first's runs of 0.1.0 for the slow rows.
Three runs in turn of every row take about two hours, so only the everyday rows of `215e0d4c` had them. No run is left out, and [the first's raw data](../results/runs-of-c588430d.jsonl) is kept. Revocations are in round trips, median/slowest 1%.

| | first: 0.1.0 | `c588430d` | second: 0.1.0 | `215e0d4c` | target |
| --- | --- | --- | --- | --- | --- |
| `meetings` |  | 0.88/11.1 | 1.01/1.29; 1.03/1.42; 1.03/1.34 | 0.87/1.09; 0.84/1.01; 0.86/1.05 | 0.8 |
| `meetings`, on a phone's flash |  | 1.05/8.78 | 2.14/2.39; 2.14/2.42; 2.13/2.39 | 1.01/1.31; 1.00/1.21; 1.00/1.23 | 1.1 |
| `meetings-weak` |  | 0.90/3.84 | 1.11/1.27; 1.12/1.25; 1.12/1.32 | 0.87/1.03; 0.87/1.01; 0.87/1.05 | 0.9 |
| `week-behind` | 0.98/1.17; 0.97/1.08 | 0.81/0.89; 0.80/1.02 |  | 0.81/0.86; 0.83/0.89 | 0.8 |
| 25 at once | 2.15/2.84; 2.10/2.95 | 1.92/2.54; 1.99/2.62 |  | 2.03/2.49; 2.01/2.55 | 2.1 |
| 200 at once | 7.08/7.68; 7.12/8.33 | 4.76/6.86; 4.91/7.71 |  | 4.86/7.05; 5.11/7.14 | 4.5 |
| 300 at once | 15.1/19.6; 15/22.6 | 6.19/9.00; 6.48/9.21 |  | 6.04/8.16; 6.21/9.52 | 6.5 |
| beside `floods` | 0.94/12.1; 0.96/12.2 | 0.78/2.02; 0.77/2.08 |  | 0.79/2.10; 0.80/2.50 | 4 |
| beside `harder-floods` | 0.97/5.30; 1.18/6.00 **failed** | 0.84/4.42; 0.85/4.64 **failed** |  | 0.80/4.82; 0.95/4.44 **failed** | 4 |
| beside the worst saved flood, simulated |  | 1.81 | 25.8; 25.8; 25.8 | 1.81; 1.81; 1.81 | 8 |
| in the first meeting after a start | 1.88/2.51; 1.82/2.31 | 0.79/0.95; 0.79/0.91 |  | 0.81/1.03; 0.80/0.94 | 1.5 |
| during a merge | 2.35/2.74; 2.58/2.94 | 0.81/1.11; 0.80/1.00 |  | 0.79/1.23; 0.81/1.27 | 1.5 |
| during a backlog from another peer | 0.97/1.12; 0.98/1.29 | 0.89/1.12; 0.86/1.69 |  | 0.90/1.19; 0.89/1.57 | 1.5 |
| 200 carriers at one depot | 13.3/34.7; 9.28/25.8 | 4.41/6.92; 4.41/8.19 |  | 3.80/6.46; 3.86/8.24 | 8 |
| a sync of 100 or more facts, in floors |  | 1.32 | 1.30; 1.30; 1.30 | 1.29; 1.28; 1.29 | 1.3 |
| a sync on a phone's flash, in floors |  | 1.50 | 2.01; 2.00; 2.01 | 1.44; 1.41; 1.42 | 1.4 |
| a sync on the weak link, in floors |  | 1.28 | 1.27; 1.27; 1.27 | 1.27; 1.27; 1.27 | 1.3 |
| an idle meeting, bytes |  | 2,496 | 2,496; 2,496; 2,496 | 2,496; 2,496; 2,496 | 2500 |
| a meeting of 0 facts, CPU ms |  | 2.97 | 2.51; 3.04; 3.62 | 3.47; 2.66; 3.75 | 2 |
| a meeting of 30 facts, CPU ms |  | 10.7 | 12.0; 12.2; 18.6 | 12.9; 11.9; 12.6 | 6 |
| a meeting of 300 facts, CPU ms |  | 45.7 | 66.5; 61.6; 92.8 | 49.5; 52.3; 55.9 | 28 |
| a meeting of 300 facts, fsyncs |  | 6 | 42; 42; 42 | 6; 6; 6 | 6 |
| a depot's core, meetings a second | 31; 26.7 | 48.7; 37.7 |  | 45; 34.7 | 100 |
| a depot's core, CPU ms a meeting | 31.9; 36.9 | 20.4; 26.4 |  | 22.1; 28.7 |  |
| a week's backlog, s |  | 6.81 | 20.3; 18.9; 19.0 | 6.72; 7.85; 9.08 | 3 |
| a week's backlog on a phone's flash, s |  | 9.08 | 48.5; 41.1; 53.5 | 8.84; 9.17; 9.29 | 4 |
| a week's backlog on one core, s |  | 14.5 | 23.3; 22.9; 30 | 13.2; 15.6; 16.8 | 8 |
| a start and its first meeting, ms |  | 86.5 | 504; 624; 243 | 62.5; 78.8; 83.2 | 60 |
| a start until idle, CPU ms |  | 147 | 507; 698; 937 | 130; 134; 147 |  |
| a cold start and its first meeting, ms |  | 493 | 1,478; 980; 1,378 | 470; 528; 524 |  |
| a cold start and its first meeting, MiB read |  | 17.6 | 106; 99.1; 98 | 17.6; 17.6; 17.6 | 16 |
| a cold start until idle, MiB read |  | 88.9 | 182; 182; 182 | 88.9; 88.9; 88.9 | 16 |
| a question to the library, CPU µs |  | 3.85 | 37.8; 43.8; 73 | 4.25; 3.57; 5.51 | 20 |
| a question by the local API, CPU µs |  | 150 | 211; 276; 306 | 159; 148; 191 | 60 |
| `status` after new facts, ms |  | 6.10 | 74.6; 76.7; 105 | 6.09; 7.71; 7.73 |  |
| the whole folder, bytes a fact |  | 313 | 317; 317; 317 | 313; 313; 313 | 260 |
| filling an empty device by a meeting, s | 206 | 99.6 |  | 103 | 55 |
| `provision`, s | 256 | 83.5 |  | 78.8 | 45 |
| `import`, s | 261 | 112 |  | 106 | 55 |
| `audit`, s | 82.0 | 42.4 |  | 45.2 | 40 |
| `export`, s | 72.2 | 13.5 |  | 14.9 | 15 |
| `compact` with nothing to drop, s | 352 | 5.61 |  | 5.96 | 45 |
| `compact` after 50 revocations, s | 369 | 55.1 |  | 60.1 | 45 |
| idle, after a backlog, MiB |  | 12.4 | 12.4; 12.4; 12.2 | 12.9; 12.2; 11.9 | 16 |
| a week's backlog, MiB |  | 37.3 | 23.1; 20.8; 21.7 | 36.9; 37.8; 37.0 | 64 |
| filling an empty device, MiB | 25.6 | 41.5 |  | 40.9 | 64 |
| `provision`, MiB | 65.6 | 48.5 |  | 51.3 | 64 |
| `import`, MiB | 71.0 | 40.8 |  | 44.6 | 64 |
| `audit`, MiB | 167 | 62.7 |  | 61.0 | 128 |
| `export`, MiB | 27.1 | 42.5 |  | 39.3 | 64 |
| `compact` with nothing to drop, MiB | 35.5 | 14.6 |  | 14.8 | 64 |
| `compact` after 50 revocations, MiB | 88.3 | 62.6 |  | 58.2 | 64 |

- **`harder-floods` failed in one run of two, for each of the three commits.** That is [bug 1900](../bugs/bug-1900-reviews-beside-a-flood.md).
- **The first three rows of `c588430d` are far worse than any other run.** During that run the host kept the machine's cores waiting for 283 s, against at most 16 s in the other eleven. We take that for the cause, but did not trace the meetings. The script now records that wait for each group.
- A meeting of 0 or 30 facts costs no less than in 0.1.0. The slowest revocation during a backlog is worse, and a backlog, an empty device and `export` take more memory.
- A week's backlog took 6.7 to 9.1 s, and 6.2 to 7.1 at `2ba068df`. Both commits used more CPU in the third pair, so the machine may explain it. It was not traced.
- The depot now runs beside the crowd and the comparison with negentropy, on 12 cores, and with no change to the lab.
