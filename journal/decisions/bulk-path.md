# One path for many facts

## The problem

Provisioning 3 million facts took 110 µs of CPU a fact, of which signatures were under a third, and it kept little more than one of four cores busy.
An import and a meeting's backlog were no better. Each read, checked, looked up, committed and flushed in turn.

All figures are single runs on four cores of **a very busy machine**, with a load of 40 to 90 on 32 cores. The runs got about two of their four cores, and the same
work cost up to a third more CPU from one run to the next. So wall times say little. The steadiest measure was a job's share of the profile beside that of the signatures'
square roots, which no change touched. `scripts/speed costs` gives the times on an idle machine.

## The design

A batch is first **prepared**, with no lock (`Ledger::prepare`), and then committed. Preparing decides only what no later commit can change: signatures, and a revocation's proof.
All else that it finds is a statement about tables and records, which never change. So batches may be prepared while earlier ones are uncommitted, and need only be committed in order.
Whether a fact's `via` is held, and whether it is valid, live and within its allowances, is still decided under the lock by the one `CommitBuilder::admit`.

| who | how it overlaps the two |
| --- | --- |
| a meeting | [its pipeline](receiving-pipeline.md) |
| `provision` | `platform::pipeline` reads and prepares six jobs ahead. Flushes and merges run beside it |
| `import` | a second connection posts the next part to `/v1/facts-ahead` |

A repair gains from the index and the larger batches, but does not run in the pipeline.

## What each change gained

| `provision`, 3 million facts | CPU s | wall s | peak MiB |
| --- | --- | --- | --- |
| before | 330 | 261 | 89 |
| cards in memory, a layered memtable, the pipeline, repeated signatures | 264 | 137 | 116 |
| and probing by batch, with temporary filters | 208 | 95 | 126 |
| and half as much in flight; built with AVX-512 from here on | 196 | 100 | 95 |
| and no home, fewer lookups and allocations, but two heaps (at a load of 65) | 255 | 136 | 63 |
| and four heaps, with a little less in flight | **201** | 87 | **62** |

| change | what it attacked, in µs a fact | before | after |
| --- | --- | --- | --- |
| a table of all members' cards, 2.5 MB at most | finding cards, all of it under the lock | 17 | 0.8, none under the lock |
| a memtable of layers, each with a Bloom filter | rebuilding it under the lock after a flush | 0.9 | under 0.4 |
| probing by batch, and temporary filters | searches of tables that find nothing | 11.5, of which 3.2 under the lock | 1.8, none under the lock |
| only admins' enrollments go into the cache | finding each `via` | 5.2 | 3.7 |
| a snapshot's revocations go to the log alone, [if there is no second disk](../bugs/bug-1222-provisioned-beside-a-full-disk.md) | working out their shares of the home | 2.5, and 5 MB | 0 |
| a new revocation's mark is looked for in memory only | a search of all tables, under the lock | 0.8 | under 0.3 |
| dalek's AVX-512 back end | the batch equation less its square roots, as a multiple of those | 1.0 | 0.77, in smaller batches |

Not measured by themselves: leaving out a signature that a held fact or the same batch already has (one in 17 by count, and the revocations that a bundle has twice), leaving out the lookup of a new
roster's or revocation's id, and the saved allocations.

`import` of 3.4 million entries went from 409 s of CPU, 306 s and 107 MiB to 301 s, 156 s and 76 MiB, at twice the load. It had asked three times about each revoked key, in series, which was 7% of its CPU.
With parts of 512 KiB in place of 1 MiB it takes 310 s of CPU and 61 MiB. So a bundle with the larger parts, as 0.1.0 writes them, is still over the limit of 64.

**What is left.** Signatures are now about 35% of provisioning, the commit 20%, lookups 14%, flushes and merges 13%, and the allocator 12%. So all else still costs more than the signatures, and the aim was less.
A meeting of 300 facts gains least: it is too short to pay for a filter, and spends 6 ms on searches that find nothing.

## Filters

| option | verdict |
| --- | --- |
| Bloom filters on disk for every table, kept in memory | 8 MB at 3 million facts and 80 at 30, on an idle device. Not built |
| pages of such filters, in the block cache | a miss costs as much as reading the leaf. Not built |
| each table's cache of absent hashes, as before | with thousands of facts in flight, the commit repeated half of the searches |
| **a filter made by reading the keyspace, once the searches have cost as much** | no bytes on disk, no change of format, 6 MiB at most, and nothing when idle |

Beyond 3 million facts the largest tables go without, and cost one read each for a lookup. That was not measured. The simulator reaches the temporary ones through `Caps::stored_filter_bytes`.

## What failed, and wrong guesses

- **The filters first lasted only while some batch did.** In a meeting the link pauses between batches, so they were dropped before they had paid for themselves: a week took 1.56 million reads.
  With a lease that the meeting holds, and its pipeline, it takes 0.62 million.
- **Large jobs.** With 13 jobs of 1,000 facts in flight the peak was 126 MiB. A prepared fact takes about 2 KB, five times its size.
- **Live memory was not the problem.** It was 35 MB when the process had over 70 MiB, of which 16 to 19 are the program's own pages. glibc keeps freed blocks unless its threshold is fixed, as the daemon does.
- **The daemon's two heaps are slow for a pipeline.** The first 80 MB of the log took 14.8, 13.4 and 11.6 s with 2, 4 and 8 heaps, and 54, 57 and 60 MiB. `provision` has four. `import` and the daemon have no memory to spare.
- **A cache of cards by team** looked smaller, but helps only while rosters hardly change. Not built.
- **Authors' keys kept decompressed** would save a tenth of the signatures. The library's batch takes only bytes, so that would be a batch equation of our own, and 6 MB. Not built.
- **For `import`,** numbered requests on two connections would have made the order of commits a matter for the daemon, and a streaming request would have needed the question about unknown keys inside it.
  A request that only prepares changes no result if it is lost, late or never used.

No existing test was changed.

## AVX-512 is not in the build

The figures above had it by a flag. A `.cargo/config.toml` that sets it is on the branch `tried/avx512`, and no test failed for it. It saves about a tenth of the signatures, so 3% of a backlog, on servers alone. It has had no alternating runs, so it waits for those.
