# Closing in on the wire's floor

> **Partly superseded.** Facts are still packed in this way, but the figures, the rounds and the treatment of backlogs are those of the first design. See [one-reconciler](one-reconciler.md).

## The problem

The floor is 2 round trips and 122 bytes for each differing fact. The baseline sent facts as they are stored, 408 bytes each with
the cells, and took **2.87 times the floor** at the median. Figures here are single runs of `scenarios/meetings.jsonl` or its
first 160 meetings, on a busy machine; `results/first-design.md` has the careful ones.

| step | bytes a fact | median, in floors |
| --- | --- | --- |
| baseline | 408 | 2.87 |
| facts packed (`55f7020`) | 166 | 1.36 |
| cells in pieces (`0d38808`) | 169 | 1.33 |
| less in flight, so that the last message is smaller | 170 | 1.27 |

The last two differ by no more than the machine's load did. Of the 170 bytes, about 132 are the packed fact, 25 are cells, 4 are
requests, and the rest is the handshake and framing.

## Referring to what the receiver holds

A subkey is 168 bytes, a revocation 72 and a roster about 81. An enrollment is named by 4 bytes of its id; the author, the
scope and the revoked key follow from it. A wrong guess makes a bad signature, and the fact is asked for again.

Rosters were the choice to make, since their 16 keys are most of the store's bytes:

| option | bytes a fact: members unchanged | three replaced in each version | median in floors: unchanged | replaced |
| --- | --- | --- | --- | --- |
| 4 bytes for each member (`ca2a7ae`) | 193 | 194 | 1.50 to 1.55 | 1.50 to 1.57 |
| **changes from an earlier list, named by its hash** | 169 | 176 | 1.33 to 1.36 | 1.39 to 1.43 |

Both were built and run side by side three times, on the first 160 meetings, with 100,000 facts in each store and the machine
overloaded. So rosters that change cost 7 bytes a fact, and the gain does not rest on their standing still
(`"roster_changes": 3` on a `churn`). The loser is kept as the fallback for a team's first roster.

Naming the earlier roster by its id was rejected unbuilt: the sender must then know one that the receiver has, and in a backlog
it does not. With the hash of the list, any held version that has it will do. A general-purpose compressor was not tried: the bytes
are keys and hashes, and all the redundancy is in the other store.

## Cells

The dialer sizes its cells from an estimate that is off by a sixth, and too few cost a round trip. But after the last needed
cell the link is idle for half a round trip, while the listener's answer travels. So the cells go in pieces with a generous margin,
and the listener starts as soon as it can decode. The spare ones use bytes, and hardly any time.

| cell | bytes a fact | median in floors | slowest 1% | signatures to make a colliding pair |
| --- | --- | --- | --- | --- |
| 8 bytes, with 5-byte ids and requests (`fdfd363`) | 160 | 1.28 to 1.31 | 1.46 to 1.51 | 2^20: seconds |
| **11 bytes, with 8-byte ids** | 169 | 1.33 to 1.36 | 1.56 to 1.74 | 2^32: an hour of a core, [as we ground one](faults.md#choices) |

The narrow cell is 3% faster, in the same three runs as above. It lost all the same: each colliding pair that two devices hold
one each of forces a careful descent, which takes seconds, and a thief could make pairs by the thousand.

A salted window of recent facts could use narrow cells safely, for that 3% at most, and only when the difference is recent.
It needs a second index, in order of time. It was not built: the earlier research had, and found 8.4 KB against the cached
sketch's 8.2 KB at the same width, and 420 to 650 ms of CPU when the difference was scattered.

## Nothing to exchange

The baseline took 3.5 round trips to hang up, as only the listener compared digests. The listener's digest is now in its first
flight, and the dialer can agree at once: **2.3 round trips and 1.0 to 1.6 KB**.

## A week's backlog

| step | facts in a cut meeting of 3 s |
| --- | --- |
| baseline | 1,118 |
| facts packed | 2,100 while revocations cross, then 900 |
| the next slice is asked for before this one ends; parts are named by a few bytes; regions under 1,000 are not divided | 2,500, then 1,500 |
| honest regions are no longer taken for floods (`floods.md`) | 1,821 at the median |

The link was idle for a third of the time because the listener counted a request as wholly outstanding until it was wholly served.
What is left is the first half second, in which the tree is descended, and the cells of the slice that the cut falls in.

## Catching up on a fast link: a miss

The aim was 70% of the bare rate of checking signatures. It is far from that (`budget.md`). What was tried, on 140,000 facts:

| step | effect |
| --- | --- |
| packed facts, at first | 30 s |
| a Bloom filter for each run, and small ones in memory; no calls to `memcmp` inside a block | 11 to 17 s |
| a large commit's lookups done beforehand, on several threads (`7051e04`) | taking a million facts through the API: 50 s, then 22 s. No gain in a meeting |
| slices are spans of neighbouring teams, so that the running totals apply | on 60,000 facts, twice each way: signatures go from 24-27% of the CPU to 26-28% |

### A second look

We then believed that the profile had no peak left. It was taken again with frame pointers, for each process and as a timeline of both.
The machine was overloaded and has no instruction counter, so this table gives CPU time from single runs, on 140,000 facts.

| what it showed | what was done | effect |
| --- | --- | --- |
| The sides took turns. The sender decoded a burst of slices, with facts in hand that it did not send | facts in hand leave before more cells or requests are looked up | the timelines overlap for much of the time |
| The link cache keeps 97% of its room for proven items by default, so a batch's links were gone before its next pass | a quarter is kept for them; a lookup by id stops at the first run that has it | the receiver's lookahead for links: 0.6 s, then under 0.2 |
| Each step through a run compared a key with an empty slice, on which this processor's `memcmp` is very slow: 6% of all samples | a step compares nothing | the receiver's merges: 1.7 s, then 1.2. Its sums: 1.2, then 0.8 |
| The sender searched every run for the roster that it had just packed | it remembers the last one in the message | packing: 0.95 s, then 0.27 |
| The sender read each fact three times, and hashed it each time | a fact is hashed when its id is first asked for | not measured alone |
| The loop that searches a block looked hot | it was rewritten over slices | no gain that could be told from noise |

Then all of it together against `1911a12`, in turn, three times each, on a machine that ran only this: `bench catch-up` and `bench budget` on 8 cores,
and the scenarios on the other 24. Each cell is the median and the range.

| 3 million facts in each store | before | after |
| --- | --- | --- |
| 140,000 behind, 1 core, facts a second | 11,853 (10,611 to 12,104) | 12,430 (12,060 to 12,707) |
| 4 cores | 16,921 (15,991 to 17,295) | **19,176** (18,808 to 19,412) |
| 8 cores | 18,702 (17,776 to 18,715) | **21,383** (20,093 to 21,789) |
| empty, 8 cores | 31,054 (30,303 to 34,330) | **37,458** (36,924 to 38,007) |
| those four, in % of the bare rate, medians | 37, 14, 8, 14 | 39, 16, 11, 17 |
| CPU of a 300-fact meeting, unshaped, ms | 54.8 (52.9 to 61.8) | 53.0 (52.2 to 57.1) |
| on the standard link | 71.5 (69.7 to 76.9) | 73.7 (70.6 to 78.1) |
| those two, in times the signatures, medians | 4.6, 5.9 | 4.2, 5.3 |
| `meetings`: slowest 1% of revocations, round trips | 1.79 (1.79 to 1.80) | 1.81 (1.79 to 1.81) |
| `meetings-weak`, its first 407 meetings: the same | 1.88 (1.87 to 1.89) | 1.87 (1.87 to 2.23) |
| `meetings`: sync in floors, median; bytes a fact | 1.27; 170 | 1.27; 170 |

So catching up is 13 to 21% faster on several cores. No gain is claimed on one core, nor for an ordinary meeting's CPU. The one run at 2.23 is unexplained.
Much of the distance from the earlier figures (`budget.md`) is the machine: the same old code does twice as well when it is not busy.

**Both aims are still missed, and tuning will not reach them.** To take 140,000 facts the receiver spends about 12 s of CPU, of which 5 are signatures.
At 70% all the rest would have to fit in 2 s. It is rebuilding facts (1.1), finding that they are new (1.0), merges (1.2), filing (0.8), sums (0.8), and the allocator.
On 8 cores the whole meeting would have to take under a second, and the sender's one thread needs 5 to 6. In an ordinary meeting the signatures are a fifth,
commits under a tenth, and lookups nearly half: a few scattered reads for each fact. We had also blamed the wake-ups for each packet, but the socket calls are 3%.

Weighed and not built, each worth 2 to 6% of one side by the profile: a cache of records, or of leaves (idle memory has about 2 MiB to spare); a roster's base
found through the table of versions; keeping a commit's "absent" answers for the check on rebuttals. Large filters held in memory would take about 9 MB.
Reaching 70% needs a different path for bulk: whole index runs sent with their facts and checked, not rebuilt.
