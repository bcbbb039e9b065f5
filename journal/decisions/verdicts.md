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

## The first question under a flood of rosters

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

That left one question as long as the flood: after a restart, after 8 MB of new facts with no question about that team, and whenever the thief revoked
one of its own signers. We called it a miss.

## The first question within an allowance

Allowances bound the flood: a team's admin gets 64 MiB, which is 400,000 of the smallest rosters or 160,000 admins with one each. The aim became
100 ms for the first question, in whichever shape the thief spends that.

### Looking for a design without a search

| way | why not |
| --- | --- |
| keep the search on disk | It is a verdict, and none may be stored: a stale one would be a wrong answer. |
| file rosters by version instead | One stream from the top, in constant memory, and the remembered search would shrink to one number. But a revoked flood is then read in full after every start, where now it is one step. |
| file them both ways, and choose | About 70 more bytes for each roster, two searches to maintain, and a thief with many signers and conflicts still makes both long. |
| mark conflicts as the rosters arrive | Only a conflict between two rosters of one chain is permanent. One between two signers ends when either is revoked, and the thief would sign only those. |
| search in the background at each start | The same work, asked for or not, and a question just after the start still waits for it. |
| change the rule: no roster is in force below 64 conflicts | It gives a thief no new power, since it can sign an empty roster anyway. But it changes verdicts, and the step for each signer remains. |

None of these was built, so the reasons are arguments and not measurements. A revocation can settle any subset of the conflicts, and no index that is written
before it can say which. So the search stays linear in the flood, and **the remembered search stays too**: without it every question about that team would cost what the first does.

### What was built: one pass

- **All the versions at once** (`trust/conflict_finder.rs`). A window held 16,384 versions in a tree of lists, and each window passed every signer again. Now a roster is
  24 bytes in a vector that is sorted once. It holds 262,144 versions, more than an admin can put in conflict, in at most 9.4 MB for the length of the question.
  To fit, members are compared by a 64-bit SipHash of their hash, under a random key that lasts for one pass. A plain prefix could be ground to collide.
  Holding whole hashes would take 19 MB. The price is a chance of 2⁻⁶⁴ that a conflict is overlooked.
- **A list of revoked admins** (`trust/signers.rs`). Looking up a signer's key took microseconds, the most when it was revoked and the log had to confirm that. A new table holds
  the whole key of each admin that has a revocation. It is read in one scan once a team has shown 256 signers. It is an index of facts like any other, and is rebuilt from the log.
- **A step before a skip** (`store/by_team.rs`). Skipping in the index costs many steps, so a thief could have made every second roster cost a skip.

An ordinary question looks at 1 version, then 8, then 64, and takes the long pass only after 64 steps.

    meetsync-lab bench --seed 1 trust --floods

CPU time of the first question after a restart, with 3 million facts and a warm page cache. Medians of 5 restarts, on 32 cores under a load of 15 to 45.
The last column is a second run, after facts had grown slightly with version 2 of their format.

| how the 64 MiB are spent | facts | before, ms | after | again (slowest) |
| --- | --- | --- | --- | --- |
| one signer, two rosters of each version | 394,756 | 140 | 75 | 75 (85) |
| 3,000 signers, each conflict between two of them | 393,444 | 882 | 93 | 95 (98) |
| the same at the end of the longest chain, with repeats | 406,086 | 815 | 82 | 54 (55) |
| an admin for each roster | 324,976 | 1,558 | 65 | 66 (71) |
| the same at the end of the longest chain | 324,977 | 1,611 | 71 | 77 (78) |
| a revoked admin for each roster | 335,541 | 1,695 | 62 | 61 (61) |
| the thief, a new admin and a revoked one for each version | 340,356 | 1,142 | 69 | 73 (76) |

The second question takes 0.15 ms, and the first after the thief's revocation under 0.5 ms, as before. The floods of a million facts above went from 0.4, 3.4 and 6.5 s to 0.22 to 0.24 s.
The first version of the pass took 60 to 102 ms; a profile showed each entry parsed twice, and several allocations for each revoked signer. The profile is flat now.

Ordinary work is unchanged within the noise. Run side by side, a question at 3 million facts took 204 and 214 µs before and 219 and 212 after, and one more fact 444 and 468 against 467 and 464.
Signing and storing 300,000 facts took 44.0 to 46.9 s of CPU before and 44.0 to 46.8 after. Three early pairs had questions under a flood of rosters 15% slower. Six more pairs did not bear that out
(1.37 to 1.75 times an unflooded store before, 1.33 to 1.47 after).

### What is left

- The margin is thin. A third run, on the second design's index and under a load of 50, had medians of 57 to 89 ms, but its slowest restart with 3,000 signers was just over
  100 ms: **a miss**. And this is a server's core. A phone, or a cold page cache, will take longer than 100 ms; neither was measured.
- A coordinator's 256 MiB take 0.68 s with 12,000 signers, 0.47 s with an admin for each roster, and 0.25 s with revoked ones. Its conflicts need several passes.
- The thief can still bring the first question back by revoking one of its signers, for as long as its allowance has room for revocations.
- Signing a roster for that team and listing its conflicts are not remembered, and pass every signer each time.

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
