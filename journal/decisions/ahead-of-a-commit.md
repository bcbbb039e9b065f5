# A revocation is in force ahead of its commit

## The problem

An import holds the commit lock for the whole of its one commit: 100 to 250 ms for 8,192 facts. A carried revocation waited for that, so the slowest 1% took 4 round trips where the target is 1.2. [Pausing and queueing](right-of-way.md) did not help.

## The options

| option | verdict |
| --- | --- |
| stage the import without the lock, and rebase it | Not built. Positions are in the records, their nonces, the packed references and the index's keys |
| leave a gap in the log ahead of each import, for revocations | Not built. It needs a padding record in every reader of the log, and an index whose order is not the log's. It would still wait while the import is written, since checksums are chained |
| begin the import again | [Measured earlier](right-of-way.md): no gain for the tail |
| end the import at a safe point | Not built. It breaks the promise of one commit, and waits for the part's write and its two rounds of syncs |
| answer from a private view with the revocation staged | Not built. Its record lies at a position that the import will use, and half a dozen caches go by positions |
| **write it to the home, and list it in memory** | Chosen. The home already makes a revocation durable without the log, and doubts already keep every yes away from a key |
| the same as the only path of all revocations | Not built. The feed needs the log's write, so the usual case would pay a second round of syncs |

## The rule

A peer's batch that has the right of way waits 1 ms for the lock. If the holder is not another peer's commit, which gives way after 64 facts, the batch's first eight revocations of trusted members go to both files of the home, with the seal renewed.
That is the same first round after which revocations were in force before. They are then **ahead**, until the store has them.

| meanwhile | |
| --- | --- |
| a verdict on the key, `must_disconnect`, a watcher | say at once that it is revoked |
| any other question | treats the key as doubted. If that refuses it, it commits the revocation itself, and is put again. So it waits, and no refusal is added |
| lists, signing, snapshots, the feed | commit it first, in `Device::trust` |
| a meeting | opens, and takes announced revocations. It sends no fingerprint, and commits the revocation before it handles a message. So no peer gets an agreement without it |
| a kill or a power cut | The next start applies the home |
| its commit fails | The home applies it, as after any failed commit |
| no second folder, a low disk, no room in the home | It waits for the lock, as before |

We first took "the same holder for 3 ms" as the sign of a long hold. A peer's commit on busy cores looks the same, so a crowd of carriers would each have paid a round of syncs in place of sharing one. It goes by the kind of holder now.

## What it gains

[On a machine of its own](../results/against-0.2.0.md), the slowest 1% of 302 meetings took 1.77 to 2.90 round trips until the answer, against 3.96 to 5.77 for release 0.2.0. **The target of 1.2 is missed.**

The change by itself: the row `busy` with 3 million facts and seed 5, in runs of 60 meetings at the highest ordinary priority. The machine had a load of 110 to 210, so the device got only 53 to 69% of its two cores.

| round trips | until the answer: median; slowest | until the feed: median; slowest |
| --- | --- | --- |
| switched off | 1.09; 6.09 | 1.28; 7.08 |
| the same build, switched on | 1.12; 2.47 | 1.24; 7.94 |
| an earlier run, switched on | 1.06; 2.70 | 1.19; 8.62 |

In three traced meetings the revocation was ahead after 39, 47 and 55 ms, and in the feed after 122, 170 and 253.

## What it costs, and what is left

- A revocation that meets an import makes one more round of syncs, and renews the seals twice.
- **The feed gains nothing.** It goes by the log. The benchmark's `busy` row therefore asks the taker every millisecond, and gives the time until the answer and the time until the feed.
- At first a whole batch went ahead. An independent reading showed that a thief's would then be committed in one transaction that never gives way, while every meeting waits. Now one turn's worth does, so most of a burst waits for an import as before. The figures above are of single keys.
- A thief who revokes trusted keys during an import makes lists wait for that import's commit. Verdicts on other keys do not wait.
- It still waits for one round of another commit's syncs, since the seals are renewed by one commit at a time.
- The rest of the tail is the scheduler. Each of five changes of thread can cost a tick of 4 ms on full cores.
- The simulator has one thread, so it never takes this path. `tests/library/store/ahead.rs` has the cases.
