# Export, compaction and audit, and the bytes of a fact

At 3 million facts an export took 81 s, a compaction 369 s and an audit 89 s, although reading every record takes 7 s. Profiles showed JSON within one process,
lookups of chains and of ids for every fact, and one thread doing it all. An audit's memory also grew with the facts.

All figures below are single runs on 4 cores of a **busy machine**, where four spinning loops got 2.4 cores, with no link-time optimisation. So the CPU time and the memory
say more than the wall time. Nothing ran at 10 or 30 million facts, for want of disk.

| | before: wall, CPU, peak | after: wall, least and most | CPU | peak | target |
| --- | --- | --- | --- | --- | --- |
| export | 73 s, 70 s, 27 MiB | 10.6 to 20 s | 27 to 39 s | 45 MiB | 15 s |
| audit | 97 s, 219 s, 168 MiB | 34 to 58 s | 119 s | 63 MiB | 40 s |
| compact, nothing cut off | 369 s, on an earlier day | 8 to 9 s | 20 s | 17 MiB | 45 s |
| compact, a few devices cut off | | **51 to 80 s** | 134 s | 55 MiB | 45 s |
| compact, 12 of 25 regions cut off | | 33 s | 85 s | 50 MiB, and then **125** (below) | 45 s |

The audit's whole answer is the same as before, with nothing and with 12 regions cut off. With those cut off, a bundle has the same distinct facts in the same order.

## What they share

**Stretches.** Finding where a record ends needs only its own checksum. So one thread cuts the log into stretches, and any thread unpacks one. A record that is not plainly sound is read the usual way, so damage is found as before.

**One bit for each signer.** In the order of the log 40,000 signers take turns, and the cache of chains holds 3,584. `lookups/cut_off.rs` remembers only whether each is cut off, until any key is revoked.
Reading that from the tombstones would have needed no cache, but would be a second way to the same verdict, and one that lags.

## Export

| step | wall | CPU |
| --- | --- | --- |
| bytes instead of JSON, the bit for each signer, stretches on 4 threads (not measured apart) | 24 s | 36 s |
| each thread encodes and frees its own facts; the command does not parse them, and writes while the next part is made | 19.5 s | 33 s |

Each request starts its threads anew and waits for the slowest, which a busy machine punishes: the same program took 19.6 s and, when the load fell, 10.6 s.
One streamed answer would avoid that, but the client speaks only HTTP with lengths. A bundle's parts are now 512 KiB, since an import holds two at once.

## Audit

Its digests are of sorted ids and keys, and must not change. At 30 million facts the ids alone are 960 MB. Weighed:

- A pass over the log for each range of ids. It needs no disk, but its time grows with the square of the store.
- The order of the index. That is a random read for each fact, and the audit would no longer be independent.
- **An external merge sort,** in a file with no name. Blocks have checksums, and what the disk does not take stays in memory, so a full disk still audits. The crates that we know for this want a path, and not our `Disk`.

Memory now grows with the keys that have signed a fact, the devices and the teams, and by about 0.5% of what is sorted. The rules are the audit's own, as before.

| step | wall | CPU | peak |
| --- | --- | --- | --- |
| two passes instead of four, on all threads, sorted on disk | 44 s | 127 s | 69 MiB |
| each thread judges and frees its own stretch, in its turn | 52 s, in noise | 118 s | 116 MiB |
| runs half as long, in a buffer that is kept: each thread's heap had retained the freed ones | 35 s | 119 s | 63 MiB |

About 60% of what is left is signatures.

## Compaction

It first looks for one fact to drop, and writes nothing if there is none. Otherwise other threads read, decide and prefetch, one packs and indexes, and two write tables.
A conversion shares all of that but the last, since its note of progress must name only what is on disk.

Copying records and mapping the positions in the old index was not built. Entries such as `Versions` and `Contested` depend on the facts that are dropped, so it would be a second indexer.

| step | wall | the indexing thread | peak |
| --- | --- | --- | --- |
| the pipeline | 69 s | 39 s | 102 MiB |
| a mistake mended: each flush had been awaited at the next stretch. Stretches freed on other threads | 56 s | 39 s | 104 MiB |
| stretches half as long, fewer cached chains, and the second copy rewritten as a stream | in noise | | 55 MiB |

Wrong guesses: freeing on other threads halved the indexing thread's time in `free`, and its total did not move. And the peak was not the pipeline's: afterwards the second copy is rewritten, which held every
revoked key three times. It now keeps a sparse bitmap of positions.

**What is left.**

- The indexing thread takes 13 µs a fact, with no hot spot. It looks up each fact's `via` five times, and sums each id that the table's writer sums again.
- In a daemon, which has only two malloc heaps, the CPU was 178 s instead of 134, and the peak 44 MiB.
- The list of orphans is in memory, at about 750 bytes each at its peak. Revoking 12 regions makes 140,000, and then an export, a compaction or even `status` peaks at 110 to 125 MiB. Before these changes that export took 98.
- A store that has ever had a pending fact, or a gap, still looks up each record's id. That was not timed.

## The bytes of a fact

260 cannot be had unless damage costs more. Measured, for the whole folder:

| | bytes a fact | why it stays |
| --- | --- | --- |
| keys and signatures of subkeys and rosters | 113 | they are random |
| whole revocations and enrollments, and cards | 26 | they must stand alone |
| hints | 32 | without them, losing a card's copies loses every record that refers to it |
| frames: a nonce and two checksums | 15 | with one for several records, one sector or two bits cost them all |
| members, authors, dates, versions | 19 | a roster that is stored as a change is lost with the one before |
| second copy; the home's two files | 21; 7 | they are the redundancy. The home is 21 MB at any size |
| **all that cannot be rebuilt** | **233** | |
| index and card files | 86, or 82 in one table | 46 are `Items`, of which the ids are 32 |

That leaves 27 bytes for the index, which is less than the ids. Without those, the edges of every sum and every merge would read the log at random. Longer strides would save under 7, and slow each meeting.
`Children`, `Rosters` and `Versions` are 9 together, and answers rest on them.

One thing was plainly redundant. A store is provisioned with no second disk, so its home was made twice as large, and stayed so. An empty one is now cut back: 323 to **320** bytes a fact. Release 0.1.0 had 314, with no home.

## Tests

- `an_audit_keeps_few_bytes_for_each_fact` keeps its name, size and bound. Its store is now in a real folder, since what is written to a disk in memory counts as memory, and it has one thread, since other threads' allocations do not count.
- `facts_that_come_during_a_compaction_are_copied_without_holding_up_commits` failed for a time, as it waits for a read for every two facts, and the copy no longer made those. The test is unchanged: facts that come meanwhile are looked up in the index again.
- Tests that pin how often progress is reported, and how large a part is, also failed on the way. The code was changed to meet them.
- Two of the new tests first failed by their own setup: one store had never caught up, and one comparison of files forgot that filling the disk removes the reserve.
- No test bounds the memory of the second copy's rewrite. `scripts/speed costs --only compact-cut` shows it.
