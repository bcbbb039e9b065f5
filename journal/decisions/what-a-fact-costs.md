# What a fact that crosses costs

## The problem

Beside a live flood, a side of a meeting took 247 ms of the processor, and a meeting of 150 honest facts each way took both sides 62 ms. The targets were 125 and 35.
Earlier profiles were flat, so we looked for work that need not be done at all.

**Beside a flood a side now takes about 30% less. The honest meeting gained about 1%, which is within the noise. Both targets are missed.**

The daemons had 3 million facts. The machine was shared, with a load of 12 to 70 on 32 cores, and had no counters for instructions. So the builds ran side by side on the same seed, where a single difference of up to 4% may be noise.
`late` ran with 8 daemons and 24 meetings. Except where a release is named, the builds had frame pointers and no link-time optimisation, which costs about 4%.

    meetsync-lab bench meetings late --pairs 2 --meetings 24 --fsync-ms 2
    meetsync-lab bench meetings cost-150 --meetings 60

The fixes since 0.3.0 had slowed neither row: 216 ms against 208 in `late`, and 68.7 against 68.8.

## What we found

**Each message of junk was a commit.** The revocation of a device ended its [run](commit-by-runs.md), and half of this flood is such revocations. So 48 sides made 599 commits of 15 groups each.
A commit costs 7 syncs, 5 threads, copies of the view's lists, a small batch of signatures, a wake of every listener and of maintenance, and an acknowledgement, which ends the other side's run. No single function shows that, and so the profile looked flat.

**Each junk key caused three searches of every table,** for facts that it might have signed: in the commit, and again for the list of unattached revocations.

An honest fact causes about 9 reads on both sides together. Half of them look for its id in the four tables that have no Bloom filter. A side starts 9 threads, sleeps 21 times, and makes 8 syncs.

## What each change gains by itself

Each was switched off alone in a build that had the others. The shares are of the profile of `late` before the changes.

| change | CPU ms of a side in `late`: without; with | share of the profile |
| --- | --- | --- |
| Revocations of keys that are new to the peer share a commit | 269; 211 | |
| A cursor keeps its tree's last leaf | 174; 168. 104; 99. 180; 176 | |
| The commit searches no table that is older than a revoked key's first enrollment | 232; 223 | from 2.1% to 0.3% |
| A member's enrollment is looked for among the signers, which have filters, and not among all ids | 231; 223 | from 2.6% to 0.9%, of which the receiver's check below takes back 0.8% |
| News is not looked up where all is agreed | 218; 223, which is noise | from 2.3% to 0.6% |
| No search for markers below a key that has signed nothing | not measured alone | 3.3% before |
| Probes walk a sponsor's subkeys once, and bypass the cache. Point lookups copy no leaf, and the usual spans take fewer allocations | not measured alone | probes from 3.1% to 2.4% |

| all together | before | after |
| --- | --- | --- |
| `late`, with none of that day's other changes, and without the search for markers | 299 | 211 |
| `late` on three other seeds, with all of them, and with the new announcement too | 236, 136, 271 | 168, 99, 176 |
| 150 facts each way | 67.0, 69.6, 67.0 | 66.8, 69.2, 65.9 |
| 30 facts | 18.2 | 17.8 |

## Which revocations may wait

A peer that lacks a key's enrollment gives that key no yes, so nothing waits for its revocation. The sender lets such a revocation stay in the run if the search found it among many, its enrollment goes along, and the two came to the sender together.

That is a guess. An independent check pointed out that it also fits an honest carrier that was a week behind, and whose peer trusts those keys. In a test, such revocations were in force up to 169 ms later.
So the receiver skims each message of a run for enrollments of admins and devices, and commits at once if it knows one of their keys. The delay is then within a round trip. A receiver of 0.3.0 does not do that, and may take up to 400 ms longer in that case.

In virtual time, 600 junk devices take 11 or 12 commits in place of 38. No answer is refused that was given before.

## Where the time goes

Milliseconds for a side of `late`, from profiles of the same 24 meetings, in which the profiler adds about a quarter. The second is from before the search for markers was mended.

| | before | after |
| --- | --- | --- |
| the meeting's thread | 104 | 74 |
| workers: unpacking, checking and committing | 83 | 44 |
| maintenance | 44 | 31 |
| the daemon's main thread and the API, which mostly serve the benchmark's own requests | 39 | 22 |
| **all** | **270** | **171** |
| of which commits, without their threads | 27 | 14 |
| of which probes | 8 | 7 |

For 150 facts each way, in shares of both sides, before and after alike:

| | share |
| --- | --- |
| signatures | 12% |
| the allocator | 11% |
| unpacking: each fact's signer, and each roster's base | 10% |
| the commit: staging; writing | 6%; 4% |
| packing | 8% |
| finding the difference, of which probing for ids is a third | 7% |
| probing and fetching ahead of the commit | 6% |
| the socket, sleeping and waking | 9% |
| starting and ending threads | 4% |
| maintenance; the opening; the benchmark's stopwatch | 3% each |
| all else, in pieces of under 2% | 14% |

## What failed, and what was not built

| option | 150 each way, CPU ms | verdict |
| --- | --- | --- |
| the release build as it is | 68.8 | |
| mimalloc, preloaded | 72.9. In `late`, 220 against 208 | no |
| glibc with 100 blocks in a thread's cache; without fast bins | 71.4; 68.8 | no |
| one codegen unit | 63.7, 66.0, 62.7 against 64.8, 66.9, 64.7. In `late`, 2% less | No. The build took about 10 minutes |
| scans with their sources inline | | It makes a scan's lifetime invariant, which its callers cannot take. Never measured |
| standing threads for a commit's syncs | at most 4%, by the profile | Not built. The jobs borrow from their caller, so it takes unsafe code or a new dependency |
| each table's range of dates, so that a new fact skips the old tables | at most 4% | Not built. It changes the index's format, and the search has only short ids |

**Wrong guesses.** The allocator has 11 to 13% of both profiles, and we expected another one to win half of that back. None gained anything, so that time is probably spent waiting for memory, which the next user of a block would otherwise do.
We began with the index, and expected a tenth from it. That first step gained 2%, with a trace switched on. The commits showed only in a trace of the messages.

## What stands in the way

**150 facts each way: 62 ms, for a target of 35.** Each side already makes one commit, and checks one batch of signatures. Each fact is about another of 40,000 devices, so each lookup is a first one, on a core that has just woken.
The largest piece that could go is the search for ids in tables without filters, at 7%, and it needs over 4 MB of resident filters. Removing that, all threads and every allocation would leave about 48 ms.

**`late`: about 172 ms on the scale of the 247, for a target of 125.** The benchmark's own requests and stopwatch are 15% of what is left. The list of unattached revocations was another 10%, the search 7%, maintenance of the index 5%, and probes 4%.
Any message other than facts still ends a run, and a flood's meeting has a probe or a question after every few. Letting those wait would slow the search for honest facts.
