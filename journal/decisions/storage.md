# Storage: one log, and an index that can add up ranges

> **Partly superseded.** The log and the index remain, and a "lane" is now called a subtree. For what the sums cover in the second design, see [accepted-facts](accepted-facts.md). Records are now [packed](packing.md), and large tables have no filter.

## The problem

A store holds 3 million facts (1.1 GB) on a phone. It must acknowledge only what is durable, notice every flipped bit,
open at once, and share its files with 39 other test devices on an 8 GiB disk. A meeting also needs something that no
database offers: a digest and a sketch of *everything except this lane*, at a cost that does not depend on the lane's size.

## Options

From the research that preceded the design (3 million facts, one run each):

| engine | written for a commit of 150 facts | of 300 flipped bits, unnoticed | 40 processes on one base |
| --- | --- | --- | --- |
| SQLite | 3,817 KiB | 262 | yes |
| LMDB | 2,074 KiB | 262 | yes |
| redb | 2,065 KiB | 266 | yes |
| fjall | 174 KiB | 0 (12 in its journal) | refused |
| checksummed log and packs (prototype) | 64 KiB | 0 (9 in the log's last frame) | yes |

The log won on every line, but its sealing and merging had not been built, and that is where such designs go wrong.
So the aim was to make those two as dull as possible.

## What was built

**Facts are written once.** The prototype's packs held the facts, so every merge would have copied them. Here the log is
the only copy, and only the index is merged. A snapshot is hard links to the log and the runs. The log's order is also a
topological order, so rebuilding the index is one pass.

**The index is one sorted set of byte strings**, each ending in a log position (`store/index/entry.rs` lists the
tables). Sealing and merging are the same function: write out what a scan yields. Entries never change, so there are no
tombstones and no versions, and a reader's view is a handful of reference counts.

**Running totals in each run.** Facts are filed by their chain of keys, so a lane is one range. Every few hundred or thousand
facts a run stores the total so far of a tally, a digest and a sketch. The sum over any range is the difference of two
totals plus two short edges. This costs about 10 bytes a fact, and is what makes floods cheap to leave out.

- *Rejected: a Merkle tree of lanes.* It gives digests but not sketches, and each commit would rewrite a path of it.
- *Rejected: a cached sketch for each known flood.* It has to be built by reading the flood (a million entries) at the
  worst moment, and kept up afterwards.
- *Rejected: short hashes of keys in paths.* Two keys of one attacker that share 8 bytes cost 2^32 tries. One could then
  be revoked and flood, and the other's live facts would be left behind with it. Whole keys cost almost nothing, since
  neighbouring entries share them.

**The head.** The research's log lost 9 of 300 flips in silence, because damage in the last frame looks like a torn write.
A second file now records the acknowledged length, in two copies. It costs a second fsync for each commit.
Whole commits found beyond the head are kept, so an old copy of the head alone loses nothing.

**Pending facts and orphans are one thing.** A record whose names are not in the index is filed under what it waits for.
That covers facts handed in out of order, and the intact children of an enrollment that a flipped bit destroyed. A separate
file for pending facts was the first plan; it would have needed its own checksums, its own damage rules, and a way to change
in the same commit as the log.

**Pending facts are capped by author.** With one cap for all, an independent check filled it for good with one file from a key that was never enrolled, and a real
revocation was refused. Dropping junk to make room would lose facts that were acknowledged, since a stranger's fact may be that of an admin not yet heard of. One cap for known keys and one
for the rest lets one stolen tablet fill the first. So each root, admin and device has its own. The count also went by 8 bytes of the missing id, which the signer chooses:
facts that waited for a lookalike of a held id were not counted at all. The index now has the whole id.

**`pread`, not `mmap`.** A mapped file that is cut short kills the process, and a simulated disk cannot be mapped.
The research measured 6.5 µs against 2.4 µs for a lookup.

## What measuring changed

| problem | change | effect |
| --- | --- | --- |
| A new fact was looked for in each of about ten runs, twice | a Bloom filter for each run, read by the line, or held in memory if small | a million facts through the API: 118 s, then 50 s (a busy machine) |
| The store was 1.34 times its facts, against a budget of 1.3 | 5-byte positions, 6 bytes of an id, 20 of a members' hash, no length for an absent value, sparser totals (`c85c34d`) | the index went from 116 to 99 bytes a fact: 1.29 times |
| Summing "a section without its flood" read two long edges in each run | the ranges around the flood are summed instead, and they are short | it was 45 ms of a flooded device's first answer |

The strides are now 192, 2,048 and 4,096 facts. Two changes of format were once given the same number, and a store of one kind
read as damaged under the other: safe, but it cost everyone a rebuild. The simulator added a fingerprint of the runs and a chain of
checksums to the manifest, after it put old files back under current names (`faults.md`).

## Limits

- Damage in a fact that is never read is found only by `meetsync audit`: an idle device does no work.
- If the lost fact was a high enrollment, all that waited for it is admitted in one commit, in memory.
