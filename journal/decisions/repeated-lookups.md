# The lookups that a depot repeats

## The problem

[The run against 0.2.0](../results/against-0.2.0.md) missed every target for cost. On the bad day a depot spent 132 ms on each caller, where its 4 cores have 80, and the plan was to keep the packed form of facts.
A profile with 30 callers showed that writing the packed bytes was under 1%. The rest of "packing" was searches: each notice cost six of the index for one enrollment, for the same 500 keys in every meeting. Sums over spans took 10%, and the fair queue 9%.

**The bad day's CPU fell by two fifths. A meeting of two phones gained 2 to 6%, and no sync was saved.** The targets for those are still missed, and so is the depot's rate.

## What changed

Tables never change, so a cache of what one table holds cannot go stale, and needs no rule. The shares are of the depot's profile on the bad day, in ms for each caller unless they say otherwise.
The profiles before and after are of different runs on a busy machine, in which unchanged code differed by up to a fifth.

| change | what it touches | before | after |
| --- | --- | --- | --- |
| A key's only enrollment takes one search, not three. A table's only entry with a hash is cached, for 4,096 hashes. These were not measured apart | finding enrollments for packing | 12.5 | 2.7 |
| A lookup by hash bisects each branch, and builds no cursor | searching blocks, in a meeting of 150 facts each way | 3.1 | 1.2, and 0.7 to bisect |
| The fair queue keeps children in lists, stops at the first child that is not ahead of its clock, and counts its memory as it goes | taking turns; counting memory | 4.9; 2.4 | 1.4; under 0.5 |
| A table's sums over 16 entries or more are cached, in 512 KiB | sums | 10.7 | 4.8 |
| Sketches are cached in sizes that are powers of two, and so are the sums up to each end of a span | sums, as a share of a busy depot's core with 3 million facts | 13% | 2% |

Not measured apart: keys are compared by their first word and printed with no allocation, the outbox's sets have a faster hash, and the daemon does not go through the same new revocations after every event.

## All together

Real processes, in builds without link-time optimisation, which take about a sixth more CPU than a release. The builds took turns or ran side by side, on three new seeds, and every answer was right.
**The machine's load was 80 to 265 on 32 cores,** so only CPU time is compared. The later build also has the other changes of that hour, which were not about cost.

| CPU ms | `fd913544` | after | target |
| --- | --- | --- | --- |
| the bad day, for each of 30 callers | 102, 98, 100 | **55, 63, 56** | 80 |
| 150 facts each way | 79.9, 77.9, 79.3 | 75.8, 74.2, 74.6 | 45 |
| 30 facts | 20.0, 19.6, 19.7 | 19.5, 19.1, 19.6 | 14 |
| a meeting at a depot with 30 callers | 26.8, 38.0, 29.1 | 27.5, 27.8, 30.9 | 12.5 |

The last row shows no gain beyond its noise: the depot had only half of its core. The bad day was not run with 500 callers, so its 10 s are not shown.
After 40 meetings of 300 facts, and before it gives memory back, a device held 17.7 and 19.1 MB where it had held 16.6 and 18.0.

## What stands in the way

A meeting of 150 facts each way, in shares of both sides' meeting and maintenance threads:

| | share |
| --- | --- |
| signatures | 19% |
| flushes and merges | 10% |
| unpacking: each fact's signer and each roster's base | 9% |
| staging and indexing | 8% |
| packing, of which a third is reading each fact's signer | 8% |
| the allocator, within all of those | 8% |
| finding the difference | 6% |
| the commit's files, threads and syncs | 6% |
| probing the index ahead of the commit | 4% |
| the opening | 4% |

Outside the signatures no function has 4%. Each fact is about another of 40,000 devices, so its lookups are first ones. They probably wait for memory, since even the tests of Bloom filters take 2%, but the machine has no counters to show it.
A cache cannot help there. At a depot, packing is 18%, decoding differences 15%, its own commits and checks 12%, and the opening 6%. To reach 80 meetings a second, more than half of everything would have to go.

**A commit still has seven syncs:** the log, the head, the second head, the second copy, and three for the seals. We looked again at [the ways to drop one](cost-of-a-commit.md#the-target-is-missed-by-one-sync), and at two more.

| idea | why not |
| --- | --- |
| Write and sync the second seal's next file ahead of time, several at once | A backup of hard links would hold the seals that come later, and would pass for current |
| Renew the seals without syncing their names | A power cut could keep the spoiling of the old seal and lose the rename. An honest device would then take itself for a copy |

## Options that were not built

| option | why not |
| --- | --- |
| Keep the packed form of facts | It depends on the fact before it in the message, and on what the peer is thought to hold. What is left of packing a group is 6 of the bad day's 53 ms on the meeting's thread |
| Resident filters for ids | They would save the probes, 5% at most, for 3 to 6 MiB |
| Take a hinted id for missing without a probe | The commit must then make the same probe, which now finds it in the negative cache |
| Let `status` visit only the teams with edits or contested rosters | It would gain only in the lab's worlds, whose rosters come without edits |
| A larger cache of records | Its misses are 3% at a depot, and every phone would hold it |

**Wrong guesses.** We expected the point lookups to gain a tenth in every meeting, and with the queue's changes they gained 1 to 7% in two runs.
The first cache of sums was keyed by a sketch's exact size, and nearly always missed at a busy depot. It also had a random hash, which would have made the simulator's reads differ from run to run.

## The commands

CPU ms of the daemon for a first and a second call, in one run each, on a device that nobody had tuned on. The command's own process takes 2 to 4 ms more, and up to 340 for a whole list.

| | 100,000 facts | 3 million |
| --- | --- | --- |
| `check`, `recipients`, `challenge` | 0.6; 0.5 | 0.5; 0.6 |
| `explain` | 1.1; 1.2 | 1.5; 2.1 |
| `roster show` | 2.5; 1.5 | 4.1; 2.3 |
| `revoke`, its preview | 5.2; 3.6 | 15; 4.7 |
| `status` | 13; 5.5 | 39; 18 |
| `list teams`, all 2,500 | 152; 73 | 280; 111 |
| `list devices`, all 40,000 | 1,009; 1,172 | 1,541; 1,606 |
| `fleet` | 175; 26 | **2,034**; 33 |

The first `fleet` reads the whole log, since the index has no dates. A list of devices looks each key up three times. Neither was changed, and the library and the bindings were not timed.
In a small fleet's profile, checking the facts that came by the API spent as long on finding rosters' members as on signatures. A meeting does not, since it has read each roster's base, which caches their cards. So the version before a roster must be read ahead of its members.

## Tests

Two new tests compare cached lookups and sums with a set in memory, and overflow both caches. A third checks that the fair queue gives back all the memory that it has counted. Each failed with a planted bug.
The older test of that queue's memory has the new size of a node.
