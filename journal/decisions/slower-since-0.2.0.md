# What got slower since release 0.2.0

The results of release 0.3.0 suggested four slowdowns. Each was traced by running release 0.2.0, release 0.3.0 and `a1da6a2e` in turn or side by side. The machine was busy and has no counter of instructions, and Valgrind crashes on these programs. So the figures are processor time, bytes read and switches of threads. The stores had 300,000 facts, unless the text says otherwise.

## An idle meeting

**Most of it was the measurement.** The lab turns on a stopwatch in each daemon, which reads two clocks and a file at every change of phase. Release 0.2.0 has none.

| CPU ms of both sides, two runs side by side | 0.2.0 | `a1da6a2e` without the stopwatch | with it |
| --- | --- | --- | --- |
| on the standard link | 6.07, 6.25 | 6.31, 6.54 | 7.02, 7.11 |

On loopback, 1,500 meetings took 3.32, 3.43 and 3.56 ms each in the three programs. No function in the profile grew by more than 2% of the whole. Those 4 to 7% were not mended.

## The depot's cost for a caller

An earlier comparison had found 14 to 20% more processor time for each caller, between two builds that both came after release 0.2.0. Those two were not bisected. The stopwatch takes 6% of a depot's time, and waiting for turns took 10%. [The work on crowds](revocations-first-in-a-crowd.md) lowered the cost by 10 to 20%.

## A cold start

**Cause.** Release 0.2.0 flushed the index after each new roster. `fda95f0e` ended that, which saves a meeting most of its writes. But a start now indexes up to 1,024 unflushed facts again, and each reads about two scattered pages, one after another. Until it was ready, release 0.2.0 always read 1.1 MiB. Release 0.3.0 read 2.8 to 7.1 MiB, as its tail grew.

| with about 800 unflushed facts; medians of 7 | cold, ms | warm, ms | warm, CPU ms |
| --- | --- | --- | --- |
| before | 150 (130 to 177) | 32 | 28 |
| **four threads unpack the tail, and look up its signers** | 99 (88 to 121) | 33 | 40 |
| a first try, at a higher load: all cores read the tail, and the start then read it again | 151, against 344 | 100, against 89 | 70, against 30 |

The bytes that are read stay the same, so the target of 16 MiB is still missed. Only a flush removes them. A flush after each meeting would add several syncs to it. One at a clean stop would not help a device that is killed or loses power, and was not built.

## `import`

**Cause.** The processor time was the same as in release 0.2.0, but the threads that prepare facts waited for each other. With 3 million facts, side by side, release 0.2.0 took 104 s and `a1da6a2e` 133 s, for 298 and 303 s of processor time. A profile of thread switches showed two locks:

- Each roster that was read took a write lock to record where its members' signer summaries are, although that was nearly always known. Release 0.3.0 reads each roster's version before, to see whether it drops a member.
- Each lookup that found something wrote to the cache of sole entries, which is new in release 0.3.0.

The first now looks before it writes. The second, and the cache of records, skip an entry if its lock is held.

| | times that a thread gave up its core, in thousands |
| --- | --- |
| release 0.2.0 | 9, 15, 9 |
| before | 81, 79, 74 |
| the first change alone, at a higher load | 68 and 56, against 82 and 65 |
| both | 21, 12, 11 |

The seconds varied more than the programs did: 7.3 to 9.5 for release 0.2.0, 7.8 to 9.7 before, and 7.3 to 10.6 after. The import of 3 million facts was not repeated.

The wrong guesses were the number of syncs (3,921 against 3,886), pauses for the right of way, and the search for later keys that follows an import.

## `compact` after revocations

**It is still about a quarter slower than in release 0.2.0:** 5.0 to 5.5 s, against 3.4 to 4.4 s. The changes to the locks gained nothing here. One thread indexes the new log, and spends at least 15% of its time reading each roster's version before, to see whether it drops a member. The other threads cannot look that up for it, since that version is not flushed yet.

A compaction could instead keep the old store's lists of the latest rosters, less those that it drops. That changes which news a meeting names first, and was not built.

## The fixes after release 0.3.0

None of these got slower between release 0.3.0 and `a1da6a2e`.

| | 0.3.0 | `a1da6a2e` |
| --- | --- | --- |
| a warm start and its first meeting, CPU ms | 49 (48 to 55) | 48 (40 to 54) |
| a cold one, MiB read | 6.3 | 6.3 |
| a question by the API, CPU µs | 51.1 | 51.6 |
| a question by `meetsync check`, CPU ms | 4.0 (3.5 to 4.3) | 3.7 (3.7 to 4.3) |
| a meeting that carries one revocation: syncs of both sides; CPU ms | 14; 18.2 | 14; 17.7 |
| `import`, CPU s | 25.0, 22.5 | 23.2, 23.2 |
| `compact` with nothing to drop, CPU s | 2.2 | 2.3 |
| `compact` after 50 revocations, CPU s | 14.3, 14.2 | 14.2, 14.2 |
