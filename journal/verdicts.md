# Verdicts: worked out on demand, or kept current in memory

## The problem

No verdict may be written to disk, and a revocation must be in force in the commit that stores it, whether one fact hangs on it or
50,000. That leaves two designs. One answers each question by a short walk in the index. The other keeps every verdict in memory and
updates them as facts come, so that a question is a lookup. The first looked right for a phone, but nobody knew what its questions cost.

## Both, measured

The second was built in commit `f8ee565` (`crates/meetsync-lab/src/bench/verdicts/kept.rs`) and removed in the next that touched it.
It stored each key and id once, linked enrollments by number, and dropped cut-off rosters. The benchmark checks that the two agree on
2,000 keys drawn from the whole store, before and after the revocations. At that commit:

    MALLOC_MMAP_THRESHOLD_=65536 meetsync-lab bench verdicts [--facts 100000 | --flood 1000000]

CPU time on a busy shared machine, one run each. Each cell is on demand / kept in memory.

| | 100,000 facts | 3 million | 3 million and a flood of 1 million |
| --- | --- | --- | --- |
| start-up, ms | 6 / 276 | 10 / 15,830 | 12 / 12,610 |
| memory beyond the store's, MiB | 0 / 14 | 0 / 285 | 0 / 414 |
| a question, µs | 48 / 1.9 | 157 / 3.2 | 99 / 2.1 |
| one more fact, checked and stored, µs | 336 / 343 | 698 / 712 | 334 / 340 |
| revoking a device, µs | 337 / 363 | 664 / 1,460 | 449 / 1,157 |
| revoking the busiest admin, µs | 271 / 538 | 739 / 18,446 | 542 / 41,003 |

Start-up on demand includes laying out the device's folder. Two earlier runs at 3 million gave 11.7 and 12.0 s for start-up in memory.
Without the allocator's setting, the memory read as 0 to 20 MiB at 100,000 facts, because it reused what the lab had freed.

## The choice

On demand. Memory answers 25 to 50 times as fast, and loses on everything else: 18 times the phone's idle budget, a start-up that reads
the whole log, and a revocation whose cost the thief can choose by flooding. A tenth of a millisecond for a question is less than the
local API's round trip. Shorter keys and ids could perhaps halve the memory, but would not change its growth or the start-up.

One piece of the loser survives. A thief can make the search for a team's roster long, so such a search is remembered (`trust/memo.rs`).

## What on demand costs

`meetsync-lab bench trust`; all rows are in [`results/bench/trust.md`](../results/bench/trust.md). Medians of CPU time, since the
disk's sync (1 to 7 ms here) is the same for all and would hide any difference. Stores that are compared take turns, because
the machine's other work moved the absolute times by a factor of two. Each question follows a new fact in the same team.

| | one more fact | one question | the aim |
| --- | --- | --- | --- |
| 3 million facts against 100,000 | 604 µs, 1.02 times | 227 µs, 1.50 times | 2 times |
| the worst of five floods of a million in the team, against none | 1.05 times | 1.28 times | 2 times |
| the same, once the flooder is revoked | 1.06 times | 1.38 times | 2 times |

Revoking an admin with 53,149 facts below it, up to the first changed answer, takes 547 µs: 1.06 times what one device takes.

**The medians hide one slow answer.** With half a million pairs of conflicting rosters, the first question about that team takes
0.57 s (0.88 s in an earlier run), since it has to step down past them all. Later ones take 135 µs. The search is kept in memory only, so
it is paid again after a restart. Once the flooder is revoked, the slowest question takes 0.6 ms.

## Beside Keyline

`meetsync-lab bench keyline`, built with `--features rivals`: a root, an admin and its 50,000 members. Medians of 5, by the clock.

| ms | meetsync | `keyline_memory` 0.2.0 |
| --- | --- | --- |
| take in all, then a question | 1,392 | 298 |
| a question | 0.024 | 67 |
| one more member, then a question | 7.6 | 248 |
| revoke the admin, then a question | 2.8 | 97 |

The comparison leans both ways. Meetsync's times include checking signatures and syncing the disk, and Keyline's do not, which is
part of why it loses the first row. But that crate is a reference backend, which evaluates the whole set again after each insert, and its
rules are more general than ours. The earlier research measured 284 to 399 ms and 111 to 161 ms for the last two rows.
