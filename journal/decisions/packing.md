# Half the disk: packed records, and a leaner index

## The problem

Three million facts took 497 bytes each: 382 in the log and 115 in the index. Only 122 of those are new keys and signatures, which nothing can compress. The aim was 240, and less work for each fact.

## The log

A fact repeats its author's key, the id of its `via` and a scope. A roster repeats 16 keys, and a revocation repeats its key's consent. The wire leaves all that out, and counts on the receiver's store. On disk the same trick has a price: whatever a record refers to can be damaged.

| option | bytes a fact | one flipped bit costs | |
| --- | --- | --- | --- |
| every fact whole (`db50def`) | 381 | 1 fact | Built, measured below, and removed |
| the facts inside the index, a subtree side by side | | a block | Not built. Every merge would copy the facts, and arrival order is what cursors, snapshots and repair rest on |
| refer to the `via`'s record | about 149 | all that a key signed: up to 17,000 | Not built |
| a whole record after every 16 by one author, and changes against that | 146, but over 160 if rosters change | 17 to 32 | Not built. Each write must also search for the author's last record |
| **refer to a card beside the enrollment, and fall back on the enrollment itself** | 151; 156 if rosters change | 2 | Chosen |

The figures of options that were not built are arithmetic on the world's mix.

- **A card** has the key, id and scope of an admin or a device. There are only 42,500 of those, so keeping them twice costs a byte a fact. A roster is a list of distances to its members' cards, so it costs the same however it has changed.
- **The checksum covers the fact as it unpacks.** So a reference needs no check of its own, and a wrong one (from an old copy of another segment, say) can never yield a wrong fact.
- **The 2** is a subkey's enrollment and its revocation. Revocations of admins and devices are stored whole, and so is what a device signs itself, since no peer could bring that back.
- **What it costs:** a whole lost sector or segment can take both copies, and then the facts that rest on them. Before, those waited for their `via`. Now they come back from peers.
- Each record had the checksum of the one before, which is 4 bytes. Our first version read those from the neighbour instead, but then one flipped bit cost two records. Now only a commit's last record has them.

## The index

The full id of every item (32 bytes) has to stay: the digest of part of a range is summed from it, and reading the facts instead would make every sum and merge a walk through the log. The rest went down from 115 to 82 bytes.

| change | bytes a fact, about |
| --- | --- |
| an entry leaves out its lengths, and the bytes before its position that its neighbours have too | 13 |
| the first roster of a version needs no whole hash of its members: only those that differ from it do | 8 |
| running totals of the sketch and the digest half as often | 5 |
| no Bloom filter for a large table: reading a line of it from the disk cost as much as reading the leaf | 3 |
| larger leaves for items, and short keys in branches | 4 |

## The processor: a miss

The aim for a 300-fact meeting was 3 times its signatures. We expected to get there by searching less:

- each table has a tree of its own, so an empty one costs nothing;
- admins and devices have a small table, whose leaves stay cached;
- a roster's base is found by its version in one search, where a scan took one of every run;
- a subkey's revocation no longer searches every run for facts below it;
- a link keeps its chain, and the last commit's records stay at hand;
- a frame that comes in many packets is worked on once.

Searches of the index fell from 25% of the profile to about 15%. But reading a record rose from 3% to 8%, since it now takes two or three reads. Our estimate of each search was also three times too low:
with a store of 700 MB nearly every step misses the processor's caches, and finding one roster takes 24 µs. What is left is flat: signatures 23%, filing 14%, unpacking 12%, sending 9%, syncs 8%, finding the difference 8%, with the allocator a tenth of it all.

A week's backlog on a fast link became slower, 14.0 s against 12.0: running totals are further apart, and a large table now takes a search where it took one line of a filter. So `2a1797f` shared the lookups by name among the threads that check signatures,
which had gained nothing [when they were cheaper](processor.md#a-weeks-backlog-again). In turn with the same code without that, it reached 12.8, 10.0 and 12.9% of the rate of signatures, against 10.2, 10.5 and 10.2.
We expected that to win the loss back, and **it did not**. Timed on an idle machine, the backlog takes 13.8 s with it, against 11.5 s before the store was packed: a fifth slower, and the ranges do not overlap ([every run](../results/costs.md#with-a-backlogs-lookups-shared-among-threads)).
Without the threads the loss was a sixth, on another machine. So this scenario shows no gain from them, and the earlier gain was within its noise. They were removed again.

Catching up is bound by one thread on each side, at 50 to 60 µs a fact, where half the rate of signatures on four cores leaves 14. A path that streams the log would free the sender. We did not build it: the receiver's unpacking and filing alone take 27 µs,
and a stream in the order of arrival breaks the contracts on order and fair shares.

## Packed against whole

Both have the new index. Medians of three runs in turn, at 3 million facts ([every run](../results/costs.md)):

| | whole (`db50def`) | packed (`c14ba37`) |
| --- | --- | --- |
| bytes a fact: as generated; if rosters change | 463; 463 | 233; 238 |
| a meeting, in times its signatures: unshaped; standard link | 5.17; 7.90 | 5.36; 7.57 |
| catching up, % of the rate of signatures: 140,000 behind; empty | 12.0; 18.2 | 11.8; 18.6 |
| MiB read from a cold disk | 16.6 | 15.2 |
| a question, µs | 42.0 | 40.9 |

We expected packing to cost speed, and it costs none that these runs can show, so it stays. One case that they leave out does pay. Facts handed in by the million, in order of time, take twice as long as before.
Probably that is the cards of each roster's members, which are then seldom in the cache; it was not profiled.

## A cold start

The first meeting asked for under 10 MiB, and the kernel fetched 81, because it reads ahead. The store now tells it not to (`fadvise`), and merges and scans ask for long stretches themselves. That makes it 15 MiB at 3 million facts, but 33 at 10 million, which we have not broken down.

## Converting

A store of format 12 is converted in two steps. The first replaces the index, and the second is a compaction that drops nothing. That indexes every fact twice, but a device without room for the second step still works.
The first step began as a repair. An independent check found that a store whose old release had been killed in mid-commit then counted as having lost facts, so it now leaves the log's end to the usual start.

Three million facts took 9 minutes of the processor (with debug assertions on), 29 MiB of memory and 616 MB of free room. The device does not meet meanwhile.

The same check found three ways in which damage cost more than it had to: a roster with one member's card and another's fact damaged, new rosters resting on a card that had lost its spare, and a segment from another history hiding the cards of others.

## What the next format should change

Format 14 has done this in another way ([bug 8](../bugs/bug-08-planted-records.md)), and changed what damage costs ([4](../bugs/bug-04-collateral-damage.md), [5](../bugs/bug-05-one-copy-after-a-repair.md), [6](../bugs/bug-06-one-flipped-bit.md)).

A record's checksum has no secret, so a thief can put what look like records inside a fact. That is harmless until a bit of that fact flips. [Two rounds of attacks](../checks/attacks.md) then got six ways in, and each has its own defence:
verifying all of a damaged segment and the unacknowledged tail, and checking cards against their facts. Those cost a slower repair, and [promise 6](../../docs/behaviour.md#6-damage-is-never-answered-from) still has two exceptions.

One change should need none of them: begin each checksum with a random number that is drawn for each segment. A thief could then plant a good checksum only by luck. It was not built.
The number must survive a flipped bit and the loss of the manifest, or one bit would cost a whole segment, and every tool that damages or forges a store in our tests would change with it.
