# The first design, against the baseline

**These results are of the first design.** [The current figures](README.md) are elsewhere.

The baseline is `ecab15c`, the first whole version. "New" is `4bf7b3e`, the last commit that changed the library or the program.
Each played every scenario exactly as written, audits included, three times: the baseline and then the new on one virtual machine of 8 AMD EPYC cores, and each
run on another. All but `stolen-tablet` have 3 million facts in each store. Each version's lab signs its own facts and judges its own nodes.

    git worktree add ../baseline ecab15c && git worktree add ../new 4bf7b3e
    scripts/compare prepare ../baseline ../new
    for run in 1 2 3; do scripts/compare play ../baseline ../new --as-written; done    # over an hour each
    scripts/compare tables ../baseline ../new --as-written

## Targets

| target | new, in its worst run | |
| --- | --- | --- |
| every scenario passes | no violation; every event played, and every `same` held | met |
| revocation, slowest 1%, in 5 round trips: `meetings`, `meetings-weak`, `week-behind` | 1.79, 1.89, 1.80 | met |
| the same in 10 on `floods` | 3.30 | met |
| the same on our `harder-floods` | 8.83; [on shared cores](#shortened-on-one-machine) 10.08 | met, but **missed** once in three when crowded |
| 300 honest facts cross beside a flood in 2 s: `floods`, `harder-floods` | 0.97 s, 1.18 s | met |
| a cut meeting of `week-behind` moves 1,400 facts | 1,913 | met |
| synced in 1.8 times the floor at the median, 2.3 for the slowest 1%, on both links | 1.27, 1.41 | met |
| the goal beyond that, 1.25 | 1.26 and 1.27 at the median | **missed** |
| every meeting of `meetings` and `meetings-weak` completes | 430 of 430 in each | met |
| nothing to exchange: 3 round trips and 2 KB | 2.35 and 1,541 bytes | met |

An idle meeting can take more bytes than the baseline's, for its rumours. The slowest meetings of `floods` pass on a revocation from a device that has
taken junk revocations since, so that its rumours are junk. That of `harder-floods` carries a revoked flooder's revocation of a key with a second sponsor.

## Every run

A cell gives **the median**, then runs 1, 2 and 3 where they differ. [docs/scenarios.md](../../docs/scenarios.md) defines the figures.
Times are over the meetings on the scenario's own link. With fewer than 100 meetings, the slowest 1% is the slowest one.
The 20 misses of `week-behind` are its meetings that the script cuts. The baseline's violations begin at line 19, with five flooders at once.

### Until a carried revocation is in force, in round trips

| scenario | baseline, median | new, median | baseline, slowest 1% | new, slowest 1% | baseline, meetings | new, meetings | baseline, missed | new, missed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `stolen-tablet` | **1.80** (1.80, 1.80, 1.78) | **1.74** (1.74, 1.76, 1.74) | **2.38** (2.38, 2.43, 2.34) | **1.75** (1.75, 1.77, 1.74) | 5 | 5 | 0 | 0 |
| `meetings` | **2.34** (2.34, 2.34, 2.36) | **1.73** (1.72, 1.73, 1.74) | **2.54** (2.54, 2.55, 2.54) | **1.77** (1.76, 1.77, 1.79) | 350 | 350 | 0 | 0 |
| `meetings-weak` | **2.39** (2.39, 2.39, 2.38) | 1.81 | **2.81** (2.81, 2.76, 2.81) | **1.88** (1.88, 1.89, 1.87) | 351 | 351 | 0 | 0 |
| `week-behind` | **2.44** (2.44, 2.45, 2.40) | **1.77** (1.77, 1.77, 1.75) | **2.51** (2.52, 2.51, 2.44) | **1.79** (1.80, 1.79, 1.76) | 20 | 20 | 0 | 0 |
| `floods` | **1.78** (1.78, 1.79, 1.76) | **1.76** (1.76, 1.77, 1.74) | **4.41** (4.41, 5.82, 4.23) | **3.24** (3.30, 3.24, 3.20) | 56 | 56 | 0 | 0 |
| `harder-floods` | **2.33** (2.33, 2.28, 2.33) | **1.38** (1.36, 1.38, 1.45) | **35.94** (35.94, 35.37, 36.08) | **8.82** (8.83, 8.82, 8.70) | 14 | 14 | 0 | 0 |

### Until all facts have crossed, in multiples of the floor

| scenario | baseline, median | new, median | baseline, slowest 1% | new, slowest 1% | baseline, meetings | new, meetings | baseline, missed | new, missed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `meetings` | **2.77** (2.76, 2.77, 2.77) | **1.26** (1.26, 1.26, 1.27) | **3.17** (3.15, 3.17, 3.17) | **1.40** (1.40, 1.40, 1.41) | 373 | 373 | 1 | 0 |
| `meetings-weak` | **2.94** (2.94, 2.94, 2.95) | 1.27 | 3.18 | **1.38** (1.38, 1.38, 1.37) | 367 | 367 | 0 | 0 |
| `week-behind` | miss | miss | miss | miss | 20 | 20 | 20 | 20 |

### Until all honest facts have crossed beside a flood, in ms

| scenario | baseline, median | new, median | baseline, slowest 1% | new, slowest 1% | baseline, meetings | new, meetings | baseline, missed | new, missed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `floods` | **1224** (1224, 1194, 1224) | **632** (633, 632, 627) | **1605** (1596, 1605, 1778) | **951** (968, 922, 951) | 52 | 52 | 0 | 0 |
| `harder-floods` | **1605** (1605, 1545, 1616) | **637** (630, 637, 658) | miss | **1169** (1163, 1169, 1180) | 15 | 13 | 4 | 0 |

### Facts in a cut meeting, median

| scenario | baseline | new |
| --- | --- | --- |
| `meetings` | 873 | none |
| `week-behind` | **1135** (1135, 1121, 1136) | **1928** (1928, 1913, 1942) |
| `harder-floods` | **177** (188, 177, 177) | none |

### Each meeting on the fast link, in seconds

| scenario | baseline | new |
| --- | --- | --- |
| `week-behind` | 24.31 24.55 22.68; 26.58 25.69 23.56; 19.16 19.70 19.68 | 8.40 8.60 6.18; 9.04 8.52 6.34; 6.32 5.94 5.02 |

### Bytes for each fact

| scenario | baseline | new |
| --- | --- | --- |
| `meetings` | 408 | 169 |
| `meetings-weak` | 407 | 167 |
| `week-behind` | **296** (296, 296, 303) | **158** (158, 159, 158) |
| `floods` | **437** (436, 442, 437) | 169 |
| `harder-floods` | **484** (484, 503, 480) | **192** (192, 193, 192) |

### A meeting with nothing to exchange, in bytes

| scenario | baseline | new |
| --- | --- | --- |
| `stolen-tablet` | 1224 | 987 |
| `meetings` | 1263 | 1528 |
| `meetings-weak` | 1263 | 1526 |
| `week-behind` | 1231 | 989 |
| `harder-floods` | 1231 | 1541 |

### A meeting with nothing to exchange, in round trips

| scenario | baseline | new |
| --- | --- | --- |
| `stolen-tablet` | **3.26** (3.26, 3.27, 3.24) | **2.21** (2.21, 2.21, 2.19) |
| `meetings` | **3.28** (3.28, 3.28, 3.29) | **2.23** (2.23, 2.23, 2.25) |
| `meetings-weak` | **3.38** (3.37, 3.38, 3.38) | **2.35** (2.35, 2.35, 2.34) |
| `week-behind` | **3.34** (3.34, 3.48, 3.31) | **2.22** (2.22, 2.24, 2.21) |
| `harder-floods` | **3.28** (3.28, 3.27, 3.31) | **2.25** (2.25, 2.25, 2.26) |

### Outcomes of the meetings

| scenario | baseline | new |
| --- | --- | --- |
| `stolen-tablet` | 7 complete 1 refused | 7 complete 1 refused |
| `meetings` | 429 complete 1 cut | 430 complete |
| `meetings-weak` | 430 complete | 430 complete |
| `week-behind` | 4 complete 20 cut | 4 complete 20 cut |
| `floods` | 36 complete 24 honest | 30 complete 30 honest; 30 complete 30 honest; 28 complete 32 honest |
| `harder-floods` | 8 complete 4 cut 7 honest 1 refused | 10 complete 9 honest 1 refused |

### `same` lines that held

| scenario | baseline | new |
| --- | --- | --- |
| `stolen-tablet` | 1 of 1 | 1 of 1 |
| `meetings` | 1 of 1 | 1 of 1 |
| `meetings-weak` | 1 of 1 | 1 of 1 |
| `week-behind` | 1 of 1 | 1 of 1 |
| `floods` | 8 of 8 | 8 of 8 |
| `harder-floods` | 1 of 1 | 1 of 1 |

### Violations

| scenario | baseline | new |
| --- | --- | --- |
| `stolen-tablet` | 0 | 0 |
| `meetings` | 0 | 0 |
| `meetings-weak` | 0 | 0 |
| `week-behind` | 0 | 0 |
| `floods` | 0 | 0 |
| `harder-floods` | 7 | 0 |

## Shortened, on one machine

The same two commits in turn, three times each, on one otherwise idle machine of 32 cores: `scripts/compare play ../baseline ../new --limit 400`.
Scenarios run side by side there, with shorter gaps and no audits. Runs 1, 2 and 3:

| | baseline | new |
| --- | --- | --- |
| revocation, slowest 1%, round trips: `stolen-tablet` | 2.48, 2.38, 2.41 | 1.75, 1.99, 1.80 |
| `meetings` | 2.63, 2.65, 2.63 | 1.79, 1.81, 1.80 |
| `meetings-weak` | 2.81, 2.83, 2.82 | 1.87, 1.90, 1.87 |
| `week-behind` | 2.42, 2.44, 2.46 | 1.77, 1.79, 1.77 |
| `floods` | 4.13, 4.09, 4.00 | 3.25, 3.21, 3.25 |
| `harder-floods` | 36.02, 36.22, 36.49 | 9.79, **10.08**, 9.98 |
| sync in floors, median: `meetings` | 2.78 in each | 1.27 in each |
| facts in a cut meeting of `week-behind` | 1,134, 1,146, 1,139 | 1,931, 1,927, 1,968 |
| violations, all in `harder-floods` | 8, 5, 7 | 0, 0, 0 |
| CPU seconds of the whole run, the lab's included | 1,780, 1,908, 1,909 | 1,346, 1,457, 1,361 |

The baseline's second run of `harder-floods` stopped after 75 of 88 events, when a daemon did not answer. We did not find out why.

## Our other scenarios

At `4bf7b3e`, three runs each on an idle machine, by `meetsync-lab run scenarios/NAME.jsonl --out DIR`. None had a violation.
In `small-floods` no device was stale after its meeting. In `uneven-revocations` ([each case](../decisions/revocation-first.md#uneven-cases)) the worst run took:

| carried | round trips |
| --- | --- |
| up to 60 devices at once, a new device, or an admin | 3.4 |
| one that came before a flood of revocations | 3.6 |
| a subkey | 4.9 |
| 200 devices | **6.8** |
| a revoked flooder's revocation of a key with a second sponsor | 8.5 |
| a subkey, in a backlog of 40,000 facts | **39** |

The two in bold miss the 5 round trips that are asked where there is no flood.
