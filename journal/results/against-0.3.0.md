# Against release 0.3.0

These are the timings of the work that followed release 0.3.0 (`bb997f42`). Each comparison ran on a fresh virtual machine with 32 cores (AMD EPYC) that ran nothing else. The versions took turns, three times each, on seeds that nobody had tuned on. Every run checked what the devices came to hold and what they answered. [The lab's reference](../../crates/meetsync-lab/README.md#meetings-on-the-standard-link) describes the rows.

Several rows ran side by side, each on cores of its own. The stores of `late`, `export` and `import` lay in memory, and all others on ext4. Round trips are those of the slowest 1%.

## Release 0.4.0

`c467e5f7` is the release but for its last small fixes, which were not timed. The seeds were 820601 to 820603, and no run was repeated. The 500 callers had 18 cores, 200 keys had 12 and `late` had 10. The host withheld 10 seconds of processor time in 0.3.0's first run, 6 of them beside the 500 callers, and at most 5 in the other runs.

| each run, in the order of the seeds | `bb997f42` | `c467e5f7` | target |
| --- | --- | --- | --- |
| 1 to 4 keys, round trips | 1.01, 1.01, 0.99 | 1.03, 0.99, 0.99 | 0.9 |
| 1 to 4 keys, on a phone's flash, round trips | 1.3, 1.27, 1.3 | 1.27, 1.33, 1.25 | 1.1 |
| 25 keys, round trips | 2.79, 2.68, 2.63 | 2.66, 2.54, 2.52 | 2.1 |
| 200 keys, round trips | 6.84, 6.8, 6.81 | 5.99, 5.81, 5.92 | 4.5 |
| `late`, round trips | 4.15, 3.9, 3.88 | 3.01, 2.28, 2.35 | 2.2 |
| `late`: the same on the weak link | 4.2, 5.57, 4.19 | 2.36, 2.92, 2.41 | 2.3 |
| `late`: the median meeting on the standard link | 2.8, 2.79, 2.79 | 1.77, 1.79, 1.83 |  |
| `late`: in the first flight, % | 25.5, 23.5, 27.5 | 46.1, 47, 36.6 |  |
| `late`: CPU ms of one side | 280, 321, 231 | 196, 223, 179 | 125 |
| 150 facts each way, CPU ms | 66.3, 67.2, 66 | 64.1, 65.8, 67.2 | 35 |
| 150 facts each way, fsyncs | 16.6, 17.5, 16.3 | 17, 17.8, 15.9 | 12 |
| 500 revocations from one depot to 500 callers, s | 19.3, 19.7, 15.7 | 15.5, 18.9, 17.6 | 8 |
| the same with a kill at the peak, s | 21.9, 19.5, 19.4 | 14.5, 15.4, 17.5 |  |
| meetings that the depot cut | 0, 2, 0 | 0, 0, 0 |  |
| the slowest 1% of that depot's API meanwhile, ms | 5.21, 4.83, 6.48 | 6.59, 5.34, 5.73 | 50 |
| that depot's peak, MiB | 141, 174, 148 | 174, 170, 173 |  |
| filling an empty device by `import`, s | 125, 122, 120 | 109, 109, 117 | 50 |
| `export`, s | 12, 12.9, 13.9 | **14.8, 13.9, 16** | 15 |
| `import`, MiB | 53.2, 51, 51.5 | 51, 51.4, 50.6 | 64 |
| `export`, MiB | 38.7, 37.9, 36.8 | 38.8, 36.5, 36.7 | 64 |
| a question to the Rust library, CPU µs | 4.75, 4.77, 4.33 | 4.41, 3.82, 4.17 | 20 |
| a question by the local API, the daemon's CPU µs | 165, 181, 206 | 155, 169, 179 | 60 |
| a start and its first meeting, ms | 87.5, 77.7, 89.2 | 86.5, 96.8, 93.7 | 60 |
| a start until idle, CPU ms | 144, 135, 138 | **146, 162, 160** |  |
| a cold start and its first meeting, ms | 601, 680, 578 | 523, 588, 633 |  |
| a cold start and its first meeting, MiB read | 21, 20.9, 21.3 | **22.4, 22.4, 22.8** | 16 |
| a cold start until idle, MiB read | 90.9, 90.6, 91 | **92.2, 91.9, 92.1** | 16 |

The bold rows are worse in all three pairs.

- **`export` is 15% slower by its median, and now misses its target in one run.** It was also slower by its median at `cc75889c`, and not at `4e150797`. The cause was not traced.
- **The weak link of `late` misses its target in all three runs.** It met it in two at `4e150797`, on other seeds.
- **The gain for the 500 callers is within the noise here.** The third pair is worse, and the ranges overlap. The timings of `4e150797` and `cc75889c` below were better in all six pairs. With a kill at the peak, all three pairs here are better.
- **A start takes 21 ms more of the processor by its median,** and a warm start 6 ms longer. A cold start's time is about that of 0.3.0 again, and it reads 1.4 MiB more.
- The rows beside thieves, the idle meeting, the single revocation, the newest 24 and the mixed fleet were not run again. The page of results takes them from the next section.
- The page's older rows have their own noise. Machine A's host withheld 719 seconds in the second run of 0.2.0 and of the first version, and at most 55 in any other. Machine B's withheld at most 21.

## After the work on speed

The seeds were 820401 to 820403. The host withheld 734 seconds of processor time in the release's third run, and 177 in the new code's second run of the two rows beside thieves. No run was repeated. Format 17 and many fixes came after `4e150797`.

| each run, in the order of the seeds | `bb997f42` | `4e150797` | target |
| --- | --- | --- | --- |
| 1 to 4 keys, round trips | 0.94, 0.96, 0.96 | 0.92, 0.97, 0.95 | 0.9 |
| 1 to 4 keys, on a phone's flash, round trips | 1.24, 1.30, 1.31 | 1.19, 1.24, 1.24 | 1.1 |
| 1 key beside 1 to 30 thieves, round trips | 0.98, 0.99, 0.99 | 1, 1.31, 0.98 | 1.2 |
| 25 keys, round trips | 2.58, 2.46, 2.68 | 2.48, 2.38, 2.49 | 2.1 |
| 25 keys beside those thieves, round trips | 2.48, 2.45, 2.47 | 2.41, 2.85, 2.39 | 2.5 |
| 200 keys, round trips | 6, 5.90, 7.50 | 5.23, 5.16, 5.31 | 4.5 |
| `late`: round trips until all revocations are in force, the slowest 1% | 4.33, 4.31, 4.62 | 2.32, 2.73, 3.55 | 2.2 |
| `late`: the same on the weak link | 3.87, 3.87, 4.68 | 2.34, 2.19, 2.26 | 2.3 |
| `late`: meetings whose revocations all come in the first flight, if only the newest 24 differ, % | 51.5, 21.5, 47.9 | 51.5, 21.5, 47.9 |  |
| `late`: CPU ms of one side | 302, 261, 332 | 197, 168, 188 | 125 |
| 150 facts each way, CPU ms | 60.9, 56.4, 72 | 61.7, 58, 61.4 | 35 |
| 150 facts each way, fsyncs | 15.9, 15.8, 17.5 | 16.3, 15.8, 17.1 | 12 |
| one revocation, CPU ms | 39.7, 25, 28.6 | 34.4, 22.4, 21.3 |  |
| one revocation, fsyncs | 15.5, 14.5, 14.4 | 15.5, 14.5, 14.4 |  |
| nothing to swap, CPU ms | 5.55, 4.85, 6.26 | 5.69, 5.32, 5.52 |  |
| nothing to swap, fsyncs | 0, 0, 0 | 0, 0, 0 |  |
| 500 revocations from one depot to 500 callers, s | 17.5, 17.7, 24.2 | 13.7, 15.8, 15 | 8 |
| the slowest 1% of that depot's API meanwhile, ms | 4.37, 4.38, 6.98 | 4.32, 4.92, 4.32 | 50 |
| filling an empty device by `import`, s | 119, 116, 147 | 112, 109, 113 | 50 |
| a question to the Rust library, CPU µs | 4.20, 3.15, 4.43 | 4.53, 3.71, 4.19 | 20 |
| a question by the local API, the daemon's CPU µs | 143, 141, 188 | 164, 160, 163 | 60 |
| a start and its first meeting, ms | 89.2, 75.2, 93.9 | 83.9, 78.5, 87.3 | 60 |
| a start until idle, CPU ms | 140, 137, 159 | 146, 148, 146 |  |
| a cold start and its first meeting, ms | 487, 563, 649 | 459, 424, 460 |  |
| a cold start and its first meeting, MiB read | 21.6, 21.0, 21.2 | 21.6, 21.0, 21.2 | 16 |
| a cold start until idle, MiB read | 91.3, 90.5, 90.9 | 91.3, 90.5, 90.9 | 16 |
| `export`, s | 14.8, 13.6, 21.3 | 14.2, 13.7, 14.3 | 15 |
| `import`, MiB | 52.7, 54.8, 51.2 | 55.0, 52.6, 51.5 | 64 |
| `export`, MiB | 36.4, 39.7, 40.4 | 36.3, 39.2, 39.7 | 64 |

**Every target for `late`, the bursts without thieves, the everyday meeting and the 500 callers is missed.** The share in the first flight is the release's for each seed, as it should be.

With half of the devices on the release, and 96 meetings on 6 cores, the slowest meeting of `late` took 3.99, 7.63 and 4.87 round trips on the standard link, and 5.84, 3.16 and 4.04 on the weak one. The medians on the standard link were 1.92, 2.25 and 2.07. The 7.63 and the 5.84 are worse than the release's own slowest 1%, and were not traced.

### Where the time goes in `late` after that work

This is `4e150797`, over the 576 meetings of its three runs. [The earlier table](#where-the-time-went-in-late-before-the-work-on-it) explains the rows and the limit.

| mean ms | standard link: typical | slowest 1% | weak link: typical | slowest 1% |
| --- | --- | --- | --- | --- |
| meetings | 43 | 5 | 17 | 2 |
| **until the last revocation is in force** | 85.7 | 164 | 189 | 276 |
| the limit for so many keys | 30.7 | 94.0 | 73.8 | 262 |
| until the giver has spoken | 1.70 | 2.72 | 1.64 | 1.65 |
| on the link: half a round trip and airtime | 44.9 | 79.3 | 137 | 204 |
| late in the lab's radio or network | 0.06 | 0 | 0 | 0 |
| further round trips, and the peer's work | 33.0 | 73.4 | 44.3 | 60 |
| waiting for a processor | 0.43 | 1.36 | 0.69 | 0.50 |
| verifying | 0.21 | 0.44 | 0.22 | 1.15 |
| other computing | 1.13 | 1.48 | 1.03 | 3.70 |
| on disk | 3.12 | 4.16 | 3.21 | 3.30 |
| asleep otherwise | 0 | 0 | 0.06 | 0 |
| until the lab has heard | 1.03 | 1 | 0.94 | 2.10 |
| keys carried | 6.37 | 20.8 | 5.12 | 29.5 |
| newer revocations than the oldest of those | 136 | 226 | 115 | 280 |
| % with a taker that is new to the flood | 6.98 | 0 | 5.88 | 50 |
| junk facts that differ | 1,212 | 2,046 | 951 | 2,420 |
| **the whole of those meetings** | 1,645 | 1,574 | 2,567 | 3,018 |
| on the air | 1,318 | 1,243 | 2,072 | 2,600 |
| one side's threads: waiting for the link or the peer | 1,521 | 1,422 | 2,480 | 2,947 |
| one side's threads: waiting for a processor | 40.4 | 44.3 | 20.3 | 23.9 |
| one side's threads: verifying | 19.9 | 18.5 | 7.96 | 11 |
| one side's threads: other computing | 91.0 | 145 | 50.8 | 68.8 |
| one side's threads: on disk | 58.9 | 67.3 | 32.7 | 40.8 |
| one side's threads: asleep otherwise | 2.08 | 2.94 | 1.19 | 1.60 |
| one side's processor, until it is idle | 163 | 231 | 88.7 | 163 |

- **A typical revocation now takes 86 ms in place of 142, and the slowest 1% take 164 in place of 259.** The release's figures are from the same seeds.
- **The devices still mostly wait.** Computing and the disk are 7 ms of the slowest 164.
- **The last are last because they carry many keys and wait for a further flight.** They carry 21 keys against the usual 6. None of them on the standard link is a first contact with the flood any more.
- **The tail is worse than `29d03849` showed on other seeds,** which was 2.22 to 2.35. Whether the seeds or the later changes to the opening cause that was not traced.

## The later fixes

`cc75889c` has the fixes that followed `4e150797`, with their new messages and the API's pool of requests. The seeds were 820501 to 820503. The 500 callers had 18 cores here, 200 keys had 12 and `late` had 10. The host withheld 17 seconds in the new code's third run, and at most 5 in the others.

| each run, in the order of the seeds | `bb997f42` | `cc75889c` |
| --- | --- | --- |
| 1 to 4 keys, round trips | 0.98, 0.94, 0.97 | 0.96, 0.99, 1.08 |
| 1 to 4 keys, on a phone's flash, round trips | 1.29, 1.25, 1.27 | 1.29, 1.26, 1.25 |
| 25 keys, round trips | 2.68, 2.63, 2.71 | 2.58, 2.48, 2.58 |
| 200 keys, round trips | 6.44, 6.49, 7.06 | 6.03, 5.62, 6.15 |
| `late`, round trips | 3.80, 3.88, 3.85 | 2.89, 2.32, 2.28 |
| `late`: the same on the weak link | 4.19, 4.82, 4.21 | 2.42, 2.43, 3.90 |
| `late`: CPU ms of one side | 265, 240, 286 | 192, 168, 217 |
| 150 facts each way, CPU ms | 64.3, 60.9, 62.5 | 67.5, 57.8, 69.9 |
| 150 facts each way, fsyncs | 19.2, 15.8, 17.2 | 19.6, 15.8, 17.2 |
| 500 revocations from one depot to 500 callers, s | 17.6, 16.9, 17.4 | 15.7, 14.6, 16.9 |
| the slowest 1% of that depot's API meanwhile, ms | 4.92, 5.33, 5.12 | **6.04, 5.35, 6.05** |
| that depot's peak, MiB | 139, 143, 143 | **182, 175, 174** |
| filling an empty device by `import`, s | 114, 113, 120 | 107, 106, 120 |
| `export`, s | 12.2, 14.1, 12.4 | 13.9, 13.3, 14.8 |
| a question to the Rust library, CPU µs | 4.25, 5.01, 4.28 | 3.98, 4.26, 4.09 |
| a question by the local API, the daemon's CPU µs | 162, 180, 159 | 146, 148, 155 |
| a start and its first meeting, ms | 90.2, 82.9, 93.7 | **93.9, 86.6, 106** |
| a start until idle, CPU ms | 149, 133, 146 | **161, 144, 177** |
| a cold start and its first meeting, ms | 553, 618, 519 | **616, 636, 680** |
| a cold start and its first meeting, MiB read | 20.8, 21.4, 21.4 | **22.3, 22.7, 22.7** |

The bold rows are worse in all three pairs.

- **Starts got slower,** through the comparison of rosters in `66a7a329`. [Reading ahead](../bugs/bug-13201-a-cold-start-waits-for-each-roster.md) has since won back two thirds of a cold start's loss. A warm start has lost about 4 ms.
- **That comparison shows no cost in an import of 3 million facts.** An import of rosters alone was not timed.
- The depot's memory is as at `4e150797`. Its API's further millisecond, against a target of 50, was not traced.
- **The rows "other computing" on this page include some waiting,** through [a bug in the timing](../bugs/bug-13200-waiting-is-timed-as-computing.md).

## What the first fixes cost

`a1da6a2e` has the first batch of fixes after the release. The seeds were 820101 to 820103.

| each run, in the order of the seeds | `bb997f42` | `a1da6a2e` | target |
| --- | --- | --- | --- |
| 1 to 4 keys, round trips | 0.95, 0.95, 0.96 | 0.98, 1.03, 0.97 | 0.9 |
| 1 to 4 keys, on a phone's flash, round trips | 1.25, 1.22, 1.22 | 1.26, 1.25, 1.29 | 1.1 |
| 25 keys, round trips | 2.48, 2.55, 2.44 | 2.49, 2.56, 2.55 | 2.1 |
| 200 keys, round trips | 7.62, 7.30, 6.98 | 7.41, 7.04, 7.09 | 4.5 |
| `late`: round trips until all revocations are in force, the slowest 1% | 4.14, 3.89, 3.81 | 4.11, 3.82, 3.78 | 2.2 |
| `late`: the same on the weak link | 4.44, 3.99, 4.49 | 4.40, 4.07, 4.55 | 2.3 |
| `late`: meetings whose revocations all come in the first flight, if only the newest 24 differ, % | 45.5, 43.6, 53.2 | 45.5, 43.6, 52.4 |  |
| `late`: CPU ms of one side | 279, 267, 262 | 277, 264, 267 | 125 |
| 150 facts each way, CPU ms | 68.2, 65.4, 63.3 | 68.1, 61.8, 62.5 | 35 |
| 150 facts each way, fsyncs | 16.8, 18.9, 15.8 | 16.3, 18.8, 15.8 | 12 |
| one revocation, CPU ms | 22.4, 19.2, 26.3 | 23.2, 18.9, 26.1 |  |
| one revocation, fsyncs | 14.3, 14.3, 14.8 | 14.3, 14.3, 14.8 |  |
| nothing to swap, CPU ms | 5.97, 5.17, 5.42 | 5.82, 4.92, 5.71 |  |
| nothing to swap, fsyncs | 0, 0, 0 | 0, 0, 0 |  |
| 500 revocations from one depot to 500 callers, s | 16.8, 16.4, 13.6 | 16.2, 16.9, 15.4 | 8 |
| the slowest 1% of that depot's API meanwhile, ms | 4.75, 4.32, 4.11 | 4.26, 4.07, 4.25 | 50 |
| filling an empty device by `import`, s | 124, 125, 122 | 119, 117, 123 | 50 |
| a question to the Rust library, CPU µs | 4.65, 4.82, 4.27 | 3.95, 4.22, 4.37 | 20 |
| a question by the local API, the daemon's CPU µs | 172, 165, 154 | 148, 176, 169 | 60 |
| a start and its first meeting, ms | 83.4, 93.0, 71.6 | 85.7, 84.9, 76.1 | 60 |
| a start until idle, CPU ms | 136, 152, 123 | 144, 138, 140 |  |
| a cold start and its first meeting, ms | 525, 554, 548 | 568, 464, 585 |  |
| a cold start and its first meeting, MiB read | 21.4, 21.3, 20.9 | 21.4, 21.3, 20.9 | 16 |
| a cold start until idle, MiB read | 91.0, 90.8, 90.5 | 91.0, 90.8, 90.5 | 16 |
| `export`, s | 10.8, 10.6, 9.82 | 11.2, 11.1, 11.4 | 15 |
| `import`, MiB | 49.3, 50.2, 51.8 | 53.7, 50.0, 51.7 | 64 |
| `export`, MiB | 36.1, 37.8, 38.5 | 36.7, 37.8, 39.6 | 64 |

Four figures are worse in all three pairs, each by at most 6% in its median: `export`, 1 to 4 keys on either disk, and 25 keys. The other ranges overlap. A revocation causes as many fsyncs as before.
The row of 200 keys had only 10 cores here, in place of its usual 16, and is slower for both versions than the published 6.22. The row of the newest 24 had 192 meetings here.

## Where the time went in `late`, before the work on it

This is `a1da6a2e`, over the 576 meetings of those three runs. The release's table differs only by noise. "Typical" is the mean of the middle tenth, ranked by the time of the last revocation. `python3 scripts/speed time` prints it, and rows that are all zero are left out here.

| mean ms | standard link: typical | slowest 1% | weak link: typical | slowest 1% |
| --- | --- | --- | --- | --- |
| meetings | 39 | 4 | 19 | 2 |
| **until the last revocation is in force** | 139 | 207 | 345 | 537 |
| the limit for so many keys | 30.7 | 92.8 | 73.2 | 249 |
| until the giver has spoken | 1.37 | 2.15 | 1.37 | 2.10 |
| on the link: half a round trip and airtime | 67.7 | 112 | 224 | 444 |
| further round trips, and the peer's work | 64.1 | 84.7 | 113 | 80.9 |
| waiting for a processor | 0.31 | 0.65 | 1.01 | 2.05 |
| verifying | 0.29 | 0.38 | 0.24 | 1.25 |
| other computing | 1.30 | 1.60 | 1.11 | 2.50 |
| on disk | 3.15 | 3.42 | 3.43 | 3.20 |
| asleep otherwise | 0 | 0 | 0 | 0.05 |
| until the lab has heard | 0.87 | 2.12 | 0.89 | 0.75 |
| keys carried | 6.44 | 18.8 | 4.84 | 24 |
| newer revocations than the oldest of those | 159 | 231 | 139 | 176 |
| % with a taker that is new to the flood | 0 | 100 | 0 | 50 |
| junk facts that differ | 1,087 | 2,066 | 1,340 | 1,434 |
| **the whole of those meetings** | 1,634 | 2,204 | 2,151 | 4,018 |
| on the air | 1,256 | 1,889 | 1,711 | 3,470 |
| one side's threads: waiting for the link or the peer | 1,458 | 2,016 | 2,077 | 3,891 |
| one side's threads: waiting for a processor | 67.9 | 97.6 | 22.2 | 56.0 |
| one side's threads: verifying | 27.1 | 41.7 | 8.39 | 16.4 |
| one side's threads: other computing | 138 | 182 | 56.1 | 111 |
| one side's threads: on disk | 105 | 148 | 30.0 | 79.5 |
| one side's threads: asleep otherwise | 7.66 | 13.5 | 1.64 | 3.80 |
| one side's processor, until it is idle | 242 | 390 | 92.5 | 245 |

- **The limit** is half a round trip for up to 12 keys, and 1.6 round trips for more, which wait for the proof of liveness. It adds 72 bytes of airtime for each key, and one flush of 2 ms. For few keys it assumes that the carrier guesses which ones its peer lacks.
- The phases of a revocation add up. A meeting's threads run side by side, so theirs do not.
- **The devices waited, and did not work.** Computing and the disk were 5 ms of a typical revocation's 139. The rest was the link and the flights that a jammed sketch makes necessary.
- **The last were last because they had more keys, and a taker that had not seen the flood.** On the standard link all four were such first contacts, and they carried three times the usual keys.

## Single changes

| change | row | before | after |
| --- | --- | --- | --- |
| [solving the short sketch](../decisions/solving-the-short-sketch.md), `29d03849` against its parent | `late`, standard link | 4.22, 3.90, 3.98 | 2.22, 2.35, 2.26 |
| | `late`, weak link | 4.10, 4.47, 4.09 | 2.27, 2.44, 2.48 |
| | `late`, % in the first flight | 26.7, 22.3, 31.1 | 54.8, 42.3, 47.7 |
| | `late`, CPU ms of a side | 249, 260, 247 | 231, 253, 240 |
| | the newest 24, % in the first flight | 48.5, 46.0, 43.5 | 48.5, 46.0, 43.5 |
| | the newest 24, round trips | 2.81, 2.74, 2.60 | 2.36, 2.35, 2.31 |
| | 25 keys beside thieves, the slowest of 90 meetings | 2.48, 2.89, 2.51 | **2.53, 3.20, 2.64** |
| [a crowd's revocations first](../decisions/revocations-first-in-a-crowd.md), `6cc6b21a` against `57777da8` | `depot` on 8 cores, meetings a second | 32.7, 31.0, 40.3 | 36.9, 41.9, 35.2 |
| | its CPU ms for a meeting | 27.7, 28.4, 23.4 | 23.2, 20.9, 24.6 |
| [the first savings in lookups](../decisions/what-a-fact-costs.md), `f842bd0c` against `57777da8` | `late` with 96 meetings, CPU ms of a side | 258, 316, 268 | 247, 290, 225 |
| | 150 facts each way, CPU ms | 63.3, 62.2, 67.1 | 63.1, 64.4, 62.2 |
| [starts and imports](../decisions/slower-since-0.2.0.md), `029755c4` against `f842bd0c` | a cold start, ms | 577, 622, 545 | 522, 504, 521 |
| | a warm start, ms | 76.7, 74.6, 86.5 | **83.1, 77.2, 86.7** |
| | `import` of a million facts, s | 37.9, 41.2, 41.1 | 40.7, 35.0, 38.8 |
| `57777da8` built with one codegen unit, which was not adopted | `late` with 96 meetings, CPU ms of a side | 258, 316, 268 | 258, 297, 249 |
| | 150 facts each way, CPU ms | 63.3, 62.2, 67.1 | 62.8, 62.0, 63.2 |

Only the first and the last are one change each. The other ranges of commits also hold fixes of bugs. A large world was being built on other cores during most of these runs, so compare only within a line.

## A larger store

**Thirty million facts were not reached, and no meeting has run on a log of over 4 GiB.** The lab's world was still being stored when its 24 minutes were up. Its store had 7.4 GiB by then, which is about 25 million facts by its size, and no error had come. Other benchmarks and builds shared the machine.

A world of 12 million was measured instead, once, at `29d03849`, by `python3 scripts/speed measure . --only size --facts N`. Its facts span 600 days, and revoke subkeys but no devices. The stores lay in memory, and the meetings ran over loopback. Each figure is the median of 11, and the CPU of a meeting is that of both sides until they are idle again.

| ms; CPU ms; the device's peak MiB since its start | 3 million facts | 12 million |
| --- | --- | --- |
| the log; the whole folder, MiB | 587; 896 | 2,330; 3,493 |
| a start and an idle meeting | 35.6; 111; 8.7 | 29.1; 153; 9.4 |
| an idle meeting | 3.33; 5.09; 8.8 | 2.88; 4.84; 9.5 |
| a meeting that brings 300 facts | 43.0; 56.0; 16.5 | 40.4; 50.6; 16.3 |
| one question by the local API, to an idle device | 0.64; 1.04; 16.5 | 0.65; 1.16; 16.2 |
| revoking a device, and the meeting that carries it | 25.7; 57.5; 17.0 | **58.5; 264**; 16.0 |

Every answer was right, and only the revocation and the CPU of a start grew with the store. The revoked devices had signed four times as many facts in the larger world, so the cost may follow their own history. That was not traced.
