# Closing in on the wire's floor

## The problem

The floor is 2 round trips and 122 bytes for each differing fact. The baseline sent facts as they are stored, 408 bytes each with
the cells, and took **2.87 times the floor** at the median. Figures here are single runs of `scenarios/meetings.jsonl` or its
first 160 meetings, on a busy machine; `results/scenarios.md` has the careful ones.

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

The profile has no peak left. Finding a fact, rebuilding it, indexing it and sending it each cost some microseconds of index
lookups, and one thread on each side does them in turn, so more cores hardly help. Even perfect overlap would leave signatures at
about 40% of the CPU. Reaching 70% needs a different path for bulk: whole index runs sent with their facts and checked, not rebuilt.
