# What an announced revocation waits for

## The problem

Four rows of `scripts/speed revocations` missed their targets, and none had been traced. We logged each step with its time, in real daemons with 100,000 facts.
**All devices shared 4 cores of a machine with two to four times as much work as cores, and its disk.** So the shares mean more than the times.

## 200 carriers at one depot

| median of one run, in ms | before | after |
| --- | --- | --- |
| from a place until the first turn | 75 | 145 |
| from the first read until the revocation is queued | 353 | 0.4 |
| waiting for the commit lock | 12 | 9 |
| its group's syncs | 40 | 55 |

Each call into a session took a turn: to announce, to read, to answer, and to find nothing more to say, which is when an announcement is [read early](reading-early.md).
Each waited behind up to 127 other strangers, for a fraction of a millisecond of work. And the last 72 callers waited for places, which others kept until they had been answered.

`Driver::run` now takes up to six steps of an opening in one turn, and reports an admission before it answers. Strangers have the share that they had. We did not measure the two changes apart.

| alternating runs, round trips: median; slowest 1% | |
| --- | --- |
| before | 13; 31, and 11; 36, and 18; 46, and 19; 42 |
| after | 8; 19, and 10; never, and 13; 26, and 10; 21. Two of these showed [bug 1260](../bugs/bug-1260-a-cut-for-memory-stops-all-meetings.md) |
| with that fixed, seven runs | 7 to 15; 15 to 31, and 21 in the middle. One more run of the old build among them gave 12; 36 |
| the final code, eight runs, on a machine half as busy | 7 to 15; 17 to 28, and 19 in the middle |

**The target of 8 was not shown.** The depot got about 1.2 cores, since the carriers took twice as much. What is left is the wait for the first turn.
Of the depot's CPU until the last revocation, late facts take 40%, nearly all to find out whether a revoked key had signed anything. Replies to announcements take 23%, first questions 6%, accepting 6%, and workers 5%.

| option | why not |
| --- | --- |
| unread callers go before every other meeting | Not built. Anyone can open connections, so outsiders could take all of the time, where they now get half |
| openings take no turn, or have turns of their own | Not built, for the same reason |
| first turns go before the later turns of other strangers | Not built. Those later turns free the places, and a flood of calls would starve every handshake |
| meetings share their lookups for late facts | Not built. It is one more cache on which a yes depends. It would shorten the crowd's meetings, but strangers get their half either way |

**A depot's core** serves 28 meetings a second, at 18 ms of CPU each, against a target of 100. Nothing here was aimed at that. Each moves about 300 facts, and its profile of 327 samples is flat:
reconciling 18%, workers 18%, sending facts 16%, and the API and accepting 16%. System calls are 37% of the whole.

## Beside a merge or a backlog, and after a start

| ms: median; slowest | merge (14) | backlog (30) | start (21) |
| --- | --- | --- | --- |
| from link-up until the worker begins | 37; 44 | 38; 52 | 37; 45 |
| checking, the commit lock, and staging | 1.2; 6 | 2.5; 14 | 0.5; 3 |
| the group that is being written | 0; 0.2 | 0; 30 | 0; 0 |
| its own round of syncs | 6; 32 | 13; 31 | 8; 44 |
| **in force, from link-up** | **45; 73** | **58; 94** | **46; 79** |
| until the benchmark noticed | 55; 94 | 12; 85 | 1; 12 |

We had expected a lock. But half of the merge's figure was the benchmark, which read through 10,000 other arrivals first. Those two rows now ask about the key each millisecond.
**That makes the product no faster,** and an app that follows the arrivals still waits as long. Against the target of 75 ms, what remains is the disk: the revocation's own syncs, and those of a backlog's commit that had begun.
Timed that way, one run gave 0.94; 1.14 round trips beside a merge, and 1.03; 1.49 beside a backlog. After a start it was 0.98; 1.60, with one round of syncs of 44 ms.

## One meeting on the standard link

A listener's steps, from the same traces, where nothing else wanted the core:

| | ms |
| --- | --- |
| from link-up until the dialer's first byte | 0.3 to 0.8 |
| flight | 25 |
| three packets, which share the link with the listener's own opening | 7 to 12 |
| decrypting, unpacking and looking up five revocations | 0.3 |
| starting the worker (up to 4 on a busy core) | 0.1 |
| checking one | 0.3 |
| staging | 0.2 |
| one round of syncs, at best | 3 to 4 |

The handshake takes 0.6 ms, between two packets. So all computing is under 2 ms, or 0.04 round trips, and we changed nothing.
The rest is airtime, which only another order on the wire would shorten for all five. Taking the second packet's revocations at once would gain 4 ms for those, and put the others behind two more rounds of syncs.
