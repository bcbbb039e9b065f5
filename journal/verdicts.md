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

One piece of the loser survives. A thief can make the search for a team's roster long, so such a search is remembered (`trust/search.rs`).

## What on demand costs

`meetsync-lab bench trust` at `07a55c0`; a later run, with ratios up to 1.81, is in [`results/bench/trust.md`](../results/bench/trust.md). Medians of CPU time, since the
disk's sync (0.4 to 7 ms here) is the same for all and would hide any difference. Stores that are compared take turns, because
the machine's other work moved the absolute times by a factor of two. Each question follows a new fact in the same team.

| | one more fact | one question | the aim |
| --- | --- | --- | --- |
| 3 million facts against 100,000 | 305 µs, 1.02 times | 91 µs, 1.79 times | 2 times |
| the worst of seven floods of a million in the team, against none | 1.10 times | 1.35 times | 2 times |
| the same, once the flooder is revoked | 1.06 times | 1.62 times | 2 times |

Revoking an admin with 53,149 facts below it, up to the first changed answer, takes 331 µs: 1.17 times what one device takes.

## The first question under a flood of rosters: a miss

The medians hide one slow answer. Rosters are filed by lane, so that a revoked admin's are passed in one step. The price is that the search for
the roster in force takes a step for every live signer of the team, and one for every version in conflict above the answer. A stolen admin can make
half a million of either. The benchmark had only the second kind. Adding the first showed that the remembered search was of less use than we thought:

    meetsync-lab bench --seed 1 trust --facts 100000 --floods conflicting-rosters,signers,conflicting-signers --repeats 12

| a flood of a million facts; CPU time, one run each | first question, before (`7dac271`) | after (`07a55c0`) | slowest later one, before | after |
| --- | --- | --- | --- | --- |
| 500,000 versions in conflict | 0.47 s | 0.31 s | 0.3 ms | 0.1 ms |
| 500,000 admins, with a roster each | 3.5 s | 3.6 s | 0.3 ms | 0.2 ms |
| the same, in conflict two by two | 57 s | 7.1 s | 3.4 s | 0.3 ms |

The first row's gain is within the machine's noise: at 3 million facts it is still 0.57 s, and the others are 3.6 and 6.9 s. Four things were wrong.

- The search reads 16,384 versions at a time, and looked up every signer's key again for each such window. It now does so once.
- Each new roster of the team, an honest one too, could cost another pass over all the signers. It is now placed by a lookup or two.
- A question took the remembered search out of its cache, so one that overlapped it began from nothing. Counted in reads of the disk with 300 signers, that
  was 1,253, and is now under 30. A question from just before the last commit did the same.
- Only 8 teams were remembered, so a flood spread over nine could make every question a first one. Now 128 are.

**What is left is a miss.** One question is still as long as the flood, and only for the flooded team. It comes again after a restart, after 8 MB of new facts with no question
about that team, and when the thief sends a fact made to that end, such as the revocation of one of its own signers. Signing a roster for that team and listing its conflicts
are not remembered, and can pass every signer each time. Revoking the flooder ends it all: the slowest question then takes 0.7 ms.

Three ways out were considered and not built.

| way | why not |
| --- | --- |
| keep the search on disk | It is a verdict, and none may be stored: a stale one would be a wrong answer. |
| a second table, by version | Then a revoked flood is no longer passed in one step, so both tables must be searched in turn. A thief who floods with signers and conflicts at once defeats both. |
| search in the background at each start | The same work, asked for or not, and then start-up grows with the flood instead. An app that wants that can ask `device.trust()?.apparent_roster(team)` early. |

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
