# Starts and questions

All figures are at 3 million facts unless they say otherwise, on a busy machine, from builds without LTO. So they give CPU time and bytes, and times differ by a third between runs. Every answer was checked.
[The digest and the orphans](revoked-keys-in-the-index.md) came first.

## What each change gained

| change | figure | before | after |
| --- | --- | --- | --- |
| the check of the second copy is put off | MiB of that file read beside the first meeting | 60 | 2, with a sample. Now only its last batch |
| the home's records are looked up by key | MiB read in a cold start and an idle meeting, with 1,000 records at home | 30 | 19 (1 of that by the smaller piece, and the unflushed facts differed) |
| upper bounds rule out most admins | CPU ms of `status` after 30 new facts | 285 | 2 |
| caches of keys and rosters | µs in the library, any team: median; slowest 1% | 48; 119 | 4.9; 90 |
| those, and verdicts at hand stay on the API's thread | the daemon's CPU µs, teams by Zipf's law; all teams alike | 226; 303, under the profiler | 35 to 54; 109 to 132 |

The library's benchmark asks 5,000 questions twice, so most of its keys are cached. Its slowest 1% shows a miss.
Its API row asks each only once: 129 µs, against 154 for release 0.1.0 in the same minute.

## The second copy

At first a start checked one random MiB, and all of the file after ten minutes. That could lose a revocation, and is undone: see [bug 1210](../bugs/bug-1210-a-start-checks-a-sample.md).
**Every start still reads all 60 MiB,** but one to two seconds later, in the background. The figures in this entry leave that out.

A store that had ever lost its past also read the whole file before it opened, to tell whether the copy had forgotten anything. That is needless once the store has passed the copy's checkpoint.

## Room

Nobody had suspected this one. The first question about a team after any new fact searched the tree for a full admin, by halving ranges down to 6 MB. That read 45 MiB from a cold disk, in proportion to the store.

| option | why not |
| --- | --- |
| keep the result until the store has grown by a margin | The first question after each start still pays |
| stop halving at a larger size | A deputy's deputy has a small allowance |
| only list the admins, with the bounds in memory | A thief can make 160,000 admins whose bound is a root's |
| **list the admins, and halve as before if they are too many** | chosen |

The first limit for "too many" was too low: at 300,000 facts 2,500 honest admins passed it, and `status` took 27 ms. It now takes 1.

## Caches

A cache that any fact empties is useless on a depot. Reading each new record to see whom it concerns costs the next question a meeting's worth of reads.
So the indexer notes, in 8,192 shared slots, where each key and team last had news. An entry stands while the slots of its key and chain lie before both views.
Only lookups are cached, never an answer: agreements, doubts and room are consulted each time. Caching leaves instead would save the system calls, which were a quarter of a question, and leave the searches.

At first long searches for a roster were cached here too. That hid the cache that they have already, and hung a test which waits for its read.

The API's change of thread costs more than an uncached verdict. Giving every verdict on the API's own thread would come near 60 µs. But that thread also accepts peers, so a slow disk would hold up revocations. It was not built.

## What is left

| | 300,000 facts | 3 million |
| --- | --- | --- |
| a start and an idle meeting: CPU ms, warm; MiB, cold | 17; 9 | 28; 19 |
| with 300 facts | 63; 11 | 79; 27 |
| a meeting of 0; 30; 300 facts, CPU ms of both | 3.7; 14; 50 | 3.4; 20; 79 |
| `status` after those, CPU ms | 0.5; 1.1; 5 | 0.6; 2.1; 5 |
| a question by the API, all teams alike: CPU µs; reads | 110; 2.4 | 132; 8.2 |
| idle after 16,000 questions, MiB | 11.3 | 10.7 |
| the console: a team; `explain`; coverage; a search, CPU ms | 0.9; 0.7; 7; 159 | 0.9; 2.4; 21; 156 |
| its preview of revoking a device; a team's admin | 10; 121 | 115; 1,672 |

**A cold start misses its 16 MiB.** It indexes up to 1,024 unflushed facts again, and each of those, like each new fact, reads a few pages of every large table. That is bounded by the number of tables, and a small store is cheaper mostly because its pages repeat.
Flushing after every meeting would double its syncs, and an unsynced copy of the memtable would be one more file to distrust. Neither was built.

A preview reads all that it would cut off, so it grows with that subtree. A question from Python takes 41 µs with uneven teams and 59 with all alike, once warm; a call that does nothing takes 7.
A carried revocation is in force 1.04 round trips after link-up in the first meeting (median of 21). The slowest took 3.8, on a machine with twice as many busy threads as cores.
