# What a device costs, measured

"Old" is the first design, `7e9863d`. "New" is `c14ba37`, with the packed store. `bafd728` is the last commit before that work. [docs/costs.md](../../docs/costs.md) defines the figures.
They were taken on virtual machines of 8 cores, whose speed drifts by 30% over minutes. So the versions ran in turn on one machine, three times each, and no run was left out.
Disk and the month were run once, and so was the empty device at 10 million. Different rows and sizes ran on different machines. The disk's readahead was set in `/sys/block/DISK/queue/read_ahead_kb`.

    git worktree add ../old 7e9863d && git worktree add ../new c14ba37
    for side in old new; do scripts/costs prepare ../$side --facts 3000000; done
    for run in 1 2 3; do for side in old new; do scripts/costs measure ../$side --facts 3000000 --seconds 6 --only PART; done; done

## Against the targets

Cells give the median, and the worst run in brackets. A target is met if every run meets it. "Twice" and "no slower" are against the old median.

| | target | 3 million: old | new | 10 million: old | new |
| --- | --- | --- | --- | --- | --- |
| bytes a fact | 240 | 477 | 233 met | 476 | 229 met |
| with rosters that change | 240 | 477 | 238 met | 476 | 235 met |
| and after a month of meetings | 240 | 477 | 238 met | 476 | 235 met |
| CPU of a 300-fact meeting, in times its signatures: unshaped | 3 | 5.07 (5.75) | 4.42 (4.93) **missed** | 7.00 (8.21) | 5.90 (6.15) **missed** |
| on the standard link | 4.5 | 7.45 (7.47) | 6.98 (7.45) **missed** | 9.53 (9.78) | 8.34 (8.42) **missed** |
| meetings a second at a depot, with revocations in time | twice | 33.8 (24.3) | 42.2 (36) **missed** | 23 (17.5) | 21.2 (20.2) **missed** |
| 140,000 behind, % of the bare rate | 50 | 16.5 (14.6) | 12.2 (12.0) **missed** | 10.8 (10.1) | 8.09 (7.53) **missed** |
| an empty device, % of the bare rate | 50 | 27.3 (26.5) | 17.4 (17.2) **missed** | 28.0 | 17.4 **missed** |
| MiB from a cold disk, with 8 MiB of readahead | 16 | 68.7 (75.0) | 15.3 (15.3) met | 89.1 (99.1) | 32.9 (34.0) **missed** |
| with the usual 128 KiB | 16 | 26.6 (26.8) | 15.4 (15.5) met | 38.5 (39.1) | 33.6 (33.9) **missed** |
| a question about any team, µs | no slower | 72.3 (72.6) | 42.7 (47.8) met | 105 (120) | 49.1 (62.0) met |
| a question by the local API, µs | no slower | 211 (213) | 243 (251) **missed** | 250 (335) | 204 (217) met |
| idle memory after meetings, MiB | 16 | 10.1 (10.1) | 12.8 (13.1) met | 11.7 (11.8) | 9.79 (9.81) met |
| peak memory of an empty device, MiB | 64 | 37.8 (38.2) | 23.3 (23.7) met | 41.4 | 25.7 met |

**The disk is halved. The targets for meetings, the depot and catching up are all missed.**

- A meeting costs about a tenth less than in the first design, in times its signatures.
- **Catching up is slower than in the first design**, by a quarter to a third. So is making a world through the library: 208 s for 3 million facts, against 82 s, and 109 s at `bafd728`.
- The depot serves a quarter more meetings at 3 million, and no more at 10 million. Each takes more CPU than in the first design, and at 3 million it also carries fewer facts.
- **A crowded depot cuts some meetings**, because together they take too much memory. At 3 million, over all loads, that was 19 of 4,576 meetings, against 45 of 3,636 at `bafd728` and none in the first design. None was cut at 10 million.
- A cold start meets its target at 3 million, and reads twice that at 10 million.
- A question by the local API was slower in two of three runs at 3 million. In the runs of packed against whole, the same commit took 191 to 210 µs, so this may be noise.
- At 10 million, two devices used about 1 ms of CPU in the 5 s that they should have been idle. We have not looked for the cause.

## The meeting, before and after

The twelve scenarios with promises to keep (`floods`, `buried`, `week-behind` and the rest) were each played once as written, at about `bf32aa4`, and broke none.

`scripts/compare targets`, on an idle machine of 32 cores, in turn. Each cell has the three runs.

| | target | `bafd728` | `c14ba37` |
| --- | --- | --- | --- |
| revocation in force, slowest 1%, round trips: meetings | 1.2 | 0.96, 0.96, 1.00 | 0.98, 0.95, 0.95 |
| meetings-weak | 1.2 | 1.11, 1.09, 1.13 | 1.10, 1.10, 1.10 |
| week-behind | 1.2 | 0.96, 0.92, 0.90 | 0.89, 0.92, 0.91 |
| with cosigners | 2.0 | 1.85, 1.75, 1.80 | 1.81, 1.80, 1.81 |
| 25 at once: **missed** | 2.0 | 2.37, 2.39, 2.59 | 2.62, 2.24, 2.33 |
| 200 at once: **missed** | 5 | 7.04, 7.33, 6.98 | 6.65, 6.73, 6.84 |
| a subkey in a backlog: **missed** | 10 | 17.5, 17.5, 18.1 | 17.6, 17.9, 17.4 |
| sync, slowest 1%, times the floor: meetings (medians all 1.27) | 1.5 | 1.39, 1.38, 1.39 | 1.41, 1.44, 1.40 |
| meetings-weak (1.26) | 1.5 | 1.37, 1.37, 1.39 | 1.37, 1.37, 1.37 |
| uneven-traffic (1.25 to 1.26) | 1.6 | 1.41, 1.39, 1.39 | 1.42, 1.41, 1.42 |
| uneven-traffic-weak (1.25 to 1.26) | 1.6 | 1.37, 1.37, 1.37 | 1.39, 1.37, 1.38 |
| nothing to exchange, round trips (always 2,474 bytes) | 2.4 | 2.16, 2.16, 2.17 | 2.15, 2.17, 2.17 |
| facts in a cut meeting: week-behind | 2,150 | 2,363, 2,363, 2,368 | 2,346, 2,361, 2,335 |
| day-behind-weak: **missed in one run of each** | 430 | 437, 434, 426 | 435, 420, 433 |
| a week's backlog on a fast link, s: **missed** | 9 | 12.0, 11.4, 12.2 | 12.6, 14.6, 14.0 |

### With a backlog's lookups shared among threads

`a33b370` has that change (`2a1797f`), which was meant to win back the last row. It did not, and was removed again. These ran in turn on another idle machine of 32 cores, with no violations.

    scripts/compare prepare OLD NEW
    scripts/compare targets OLD NEW --limit 200 --only week-behind revoked-25    # three times

| | target | `bafd728` | `a33b370` |
| --- | --- | --- | --- |
| a week's backlog on a fast link, s: **missed** | 9 | 10.79, 12.08, 11.54 | 14.70, 13.49, 13.82 |
| facts in a cut meeting: week-behind | 2,150 | 2,336, 2,352, 2,309 | 2,355, 2,368, 2,367 |
| revocation in force, round trips: week-behind, median | | 0.88, 0.89, 0.89 | 0.88, 0.88, 0.88 |
| slowest 1% | 1.2 | 0.92, 0.91, 0.90 | 0.90, 0.90, 0.91 |
| 25 at once, median | | 1.93, 1.91, 1.90 | 1.99, 1.95, 1.89 |
| slowest 1%: **missed** | 2.0 | 2.41, 2.45, 2.36 | 2.31, 2.39, 2.45 |
| CPU seconds of the whole run | | 168, 188, 177 | 203, 197, 205 |

## Devices a machine, and writes a day

A month of 180 meetings and 20,000 facts a day. The machine has 1 core, 4 GiB of memory and 8 GiB of disk. The least figure counts, which is that of the disk.

| | 3 million: old | new | 10 million: old | new |
| --- | --- | --- | --- | --- |
| devices a machine: **by disk** | 5 | 10 | 1 | 3 |
| by disk, if they share a snapshot | 21 | 41 | 11 | 36 |
| by peak memory | 156 | 235 | 179 | 233 |
| by CPU | 27,104 | 22,973 | 21,597 | 19,096 |
| **MiB to flash a day** | 33.9 | 28.4 | 34.0 | 28.6 |
| on the worst day | 119 | 106 | 110 | 87.9 |
| MiB passed to the kernel a day | 26.8 | 21.2 | 26.9 | 21.5 |
| CPU seconds a day | 3.19 | 3.76 | 4.00 | 4.52 |
| idle memory, MiB | 12.8 | 10.1 | 12.0 | 9.50 |
| peak memory, MiB | 26.1 | 17.4 | 22.8 | 17.6 |

## Packed against whole

`db50def` has the same index, and stores every fact whole. Both ran at 3 million facts, on another machine than the tables above and below. Cells give runs 1, 2 and 3.
The two have the same format number, so they must not share a cache of worlds.

| | whole, `db50def` | packed, `c14ba37` |
| --- | --- | --- |
| bytes a fact; with rosters that change | 463; 463 | 233; 238 |
| meeting, times its signatures: unshaped | 5.17, 5.25, 4.70 | 5.37, 5.36, 5.01 |
| standard link | 8.20, 7.90, 7.64 | 7.69, 7.57, 7.30 |
| meeting, CPU ms: unshaped | 51.4, 60.7, 52.6 | 59.7, 57.2, 56.1 |
| standard link | 95.1, 90.5, 83.5 | 90.0, 86.9, 85.1 |
| idle memory afterwards, MiB | 12.0, 12.1, 12.0 | 12.9, 12.8, 12.7 |
| behind: % of the bare rate | 12.0, 11.6, 12.3 | 12.2, 11.8, 10.0 |
| facts a second | 13260, 13111, 12968 | 14058, 14899, 12064 |
| empty: % of the bare rate | 16.2, 18.2, 19.2 | 16.2, 18.6, 18.6 |
| facts a second | 20715, 21154, 21693 | 19001, 20639, 21893 |
| peak MiB | 23.7, 22.8, 24.0 | 23.4, 22.9, 22.7 |
| cold: MiB from disk, 8 MiB of readahead | 16.6, 16.4, 16.7 | 15.2, 14.7, 15.3 |
| 128 KiB of readahead | 16.5, 16.6, 16.4 | 15.6, 15.1, 15.2 |
| question, median µs: any team | 42.0, 44.2, 35.8 | 44.4, 40.9, 38.8 |
| asked lately | 26.9, 28.2, 22.3 | 25.8, 23.2, 22.1 |
| by the local API, mean | 205, 215, 197 | 201, 191, 210 |

Packing halves the disk. The medians of its times are within 10% of the other's, in both directions, which these runs cannot tell from noise. So it is not packing that makes catching up slower than in the first design.

## Every run at 3 million facts

"Cut" means that meetings which did not complete reach into the slowest 1%.

| | old | `bafd728` | new |
| --- | --- | --- | --- |
| meeting, times its signatures: unshaped | 5.75, 4.64, 5.07 | 5.37, 4.59, 5.20 | 4.42, 4.33, 4.93 |
| standard link | 7.15, 7.45, 7.47 | 7.82, 7.35, 7.85 | 6.73, 6.98, 7.45 |
| meeting, CPU ms: unshaped | 57.7, 45.3, 47.4 | 50.7, 46.9, 51.1 | 48.5, 38.0, 52.7 |
| standard link | 73.8, 71.9, 64.7 | 76.6, 74.0, 78.3 | 67.2, 68.2, 75.0 |
| idle memory afterwards, MiB | 10.0, 10.1, 10.1 | 11.5, 11.8, 11.7 | 13.1, 12.7, 12.8 |
| CPU ms in 5 idle seconds | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| depot, in time: meetings a second | 33.8, 34.5, 24.3 | 22.3, 21.7, 27 | 42.5, 36, 42.2 |
| places | 33, 35, 23 | 20, 52, 50 | 45, 52, 60 |
| facts a meeting | 313, 332, 311 | 301, 173, 219 | 283, 254, 235 |
| CPU ms a meeting | 14.8, 15.0, 19.7 | 35.3, 45.9, 36.6 | 23.0, 27.2, 23.3 |
| depot, all at once: meetings a second | 41, 42.5, 44.2 | 14, 16, 22.2 | 35.2, 33.2, 42.2 |
| facts a meeting | 311, 306, 305 | 149, 108, 179 | 192, 209, 235 |
| CPU ms a meeting | 18.5, 17.9, 16.5 | 68.5, 61.7, 44.6 | 27.8, 28.6, 23.3 |
| slowest 1%, round trips | 5.31, 4.85, 3.83 | cut, cut, cut | cut, cut, 2.73 |
| behind: % of the bare rate | 14.6, 17.0, 16.5 | 13.6, 14.4, 14.0 | 12.0, 14.5, 12.2 |
| facts a second | 19270, 22909, 24640 | 16796, 20711, 17940 | 15675, 17247, 15148 |
| empty: % of the bare rate | 29.8, 26.5, 27.3 | | 17.2, 17.4, 18.3 |
| facts a second | 33550, 32172, 34204 | | 18704, 22570, 23889 |
| peak MiB | 37.8, 36.8, 38.2 | | 23.7, 23.2, 23.3 |
| cold: MiB from disk, 8 MiB of readahead | 68.7, 75.0, 64.7 | | 14.6, 15.3, 15.3 |
| 128 KiB of readahead | 26.8, 26.3, 26.6 | | 15.4, 14.9, 15.5 |
| question, median µs: any team | 72.3, 60.4, 72.6 | 41.5, 37.2, 39.0 | 47.8, 31.2, 42.7 |
| asked lately | 63.8, 51.7, 62.7 | 36.3, 32.6, 34.3 | 28.0, 17.7, 24.7 |
| by the local API, mean | 195, 213, 211 | 192, 182, 199 | 243, 195, 251 |

## Every run at 10 million facts

| | old | new |
| --- | --- | --- |
| meeting, times its signatures: unshaped | 8.21, 7.00, 6.26 | 5.90, 5.30, 6.15 |
| standard link | 9.78, 9.53, 9.11 | 8.42, 8.30, 8.34 |
| meeting, CPU ms: unshaped | 82.5, 72.0, 57.4 | 64.2, 60.0, 55.5 |
| standard link | 97.4, 87.5, 80.5 | 91.1, 84.7, 82.8 |
| idle memory afterwards, MiB | 11.7, 11.7, 11.8 | 9.77, 9.81, 9.79 |
| CPU ms in 5 idle seconds | 0, 0, 0 | 1.26, 1.23, 1.09 |
| depot, in time: meetings a second | 25.3, 17.5, 23 | 21.2, 20.2, 29 |
| places | 22, 18, 24 | 15, 15, 22 |
| facts a meeting | 325, 275, 322 | 304, 304, 303 |
| CPU ms a meeting | 18.2, 26.2, 21.8 | 24.5, 30.4, 29.1 |
| depot, all at once: meetings a second | 38.5, 34.2, 36.2 | 22.7, 18.5, 14.8 |
| facts a meeting | 305, 311, 310 | 193, 208, 125 |
| CPU ms a meeting | 21.6, 24.4, 23.5 | 43.7, 45.8, 54.3 |
| slowest 1%, round trips | 3.53, 5.26, 7.97 | 3.31, 4.36, 4.94 |
| behind: % of the bare rate | 10.8, 11.6, 10.1 | 7.53, 10.0, 8.09 |
| facts a second | 15983, 17037, 12996 | 9804, 12516, 12078 |
| empty: % of the bare rate | 28.0 | 17.4 |
| facts a second | 36782 | 21604 |
| peak MiB | 41.4 | 25.7 |
| cold: MiB from disk, 8 MiB of readahead | 85.2, 89.1, 99.1 | 32.9, 32.9, 34.0 |
| 128 KiB of readahead | 38.5, 39.1, 38.2 | 33.9, 33.6, 33.3 |
| question, median µs: any team | 120, 105, 98.5 | 62.0, 44.1, 49.1 |
| asked lately | 106, 94.3, 81.9 | 37.4, 25.1, 29.9 |
| by the local API, mean | 335, 242, 250 | 217, 191, 204 |
