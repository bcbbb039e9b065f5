# A stream of sorted runs for fast links

## The problem

A week's backlog of 140,000 facts should cross a fast link in 3 s on four cores, and 3 million facts should fill an empty device in 50 s. A week took 6 to 9 s, and filling 99 to 128 s.
The sender's one thread was busy for 4.6 to 6.5 s of the week: it read and packed every fact, and summed and decoded about 500 slices. A prototype without a handshake or fair shares had taken 3.1 s.
[An earlier entry](sending-a-backlog.md) had decided against a stream, since a wrong guess is dear and since it seemed to need a second path through the fair queue.

## The design

[The protocol](../../docs/protocol.md#the-stream) has the rule. An independent check read its first form before it landed.

- **It is only a guess, made of ordinary `Facts`.** The receiver's code is unchanged, and only the search's digests make an agreement. So no rule about answers, allowances or durability changed.
- **It has no second queue.** The stream's spans wait in the outbox's fair queue as history. A span's turn gives one run, which counts against the window and its subtree's share from then on, although a worker has yet to pack it.
- **The receiver invites and stops it.** Only the receiver sees which facts were held already. A peer of release 0.2.0 never invites, and so sees no stream. No feature bit was needed.
- **A run is checked again as it leaves,** if any key has been revoked since it was packed.
- **The search waits only in the subtrees where the stream still runs,** so a flood holds up only its own subtree for long.

Packing is a part of `Job::Check`. A fifth kind of job would have changed the draws of every seed in the simulator.

## What each change gains

A week onto 3 million facts, on an idle AMD EPYC, with four cores for the receiver and two for the sender. The one behind dials. These are three rounds of one trial build with switches, and the machine became a quarter faster from the first round to the last. So read down each column.

| build | seconds | receiver's CPU, s | sender's busiest thread, s | receiver's peak, MiB |
| --- | --- | --- | --- | --- |
| before | 8.9, 8.7, 8.6 | 17.2, 17.7, 16.8 | 6.5, 5.8, 6.0 | 64 |
| IFMA, and rosters compared outside the lock | 8.8, 7.6, 7.1 | 17.8, 16.0, 14.3 | 6.4, 5.5, 5.5 | 64 |
| **and the stream** | **6.2, 6.7, 6.0** | 13.5, 15.1, 13.4 | 1.6, 1.7, 1.5 | 62 |
| A: and flushes of 16,384 facts | 7.7, 6.3, 5.9 | 16.6, 13.8, 12.8 | 1.6 | 74 |
| A without IFMA | 7.3, 6.0, 6.1 | 15.2, 13.7, 12.4 | 1.6 | 72 |
| A, where the stream always waits for the heads | 7.7, 6.9, 5.8 | 15.3, 13.6, 11.9 | 1.6 | 73 |
| A, with no right of way for large commits of revocations | 6.8, 6.6, 6.0 | 14.4, 14.3, 13.5 | 1.6 | 72 |
| A, with 12,288 groups in flight | 6.3, 4.8, 5.7 | 14.2, 11.8, 14.0 | 1.6 | 83 |
| B: and a window of 240 ms | 6.2, 4.9, 4.8 | 14.2, 12.2, 12.2 | 1.8 | 83 |
| B, with 8 heaps | 4.9, 3.9, 4.4 | 13.6, 10.7, 11.8 | 1.5 | 102 |
| and 4 MiB kept by each heap, and no such right of way | 4.3, 3.9, 3.8 | 11.6, 11.1, 10.4 | 1.6 | 123 |

All rows with the stream but one let it run beside the heads on a quick link.

Filling an empty device with 3.1 million facts was timed once for each build, beside other such runs. It took 128 s before, 98 s with B, and 68 s with B and 8 heaps. An import took 146 s with A, and 110 s with 8 heaps and 4 MiB kept. The runs with 8 heaps had fewer neighbours, which flatters them.
**Every target is missed:** the product takes about 6 s for the week.

- **IFMA** does not show above the noise there. On a Xeon's profile the batch equation fell from 1.1 to 0.7 times the square roots, which is 5% of the receiver's CPU. The library picks it at run time. No phone has it.
- **More heaps** are the setting `ample_memory`. It is off, since filling then peaked at 145 MiB, and [a crowd takes more too](budget.md#sixty-four-hostile-peers).

## What was built and left out

| patch | why |
| --- | --- |
| [larger flushes](stream-larger-flushes.patch) | No gain above the noise, for 10 MiB. An import took 146 s with them and 151 s without |
| [no wait for the heads on a quick link](stream-beside-heads.patch) | No gain above the noise, and the heads then took 4.2 s, since each of their round trips waited behind a window |
| [a wider window](stream-wider-window.patch) (switches for trials) | It gains a tenth to a fifth. But an acknowledgement can list only 4,096 failures, so it needs a change of the protocol, and with 240 ms a revocation waits twice as long |

## Wrong guesses

- **That the search could keep the marks of subkeys.** The stream's bytes made every such span overdue, and they took 1,100 questions. They are now streamed too, and the stream's bytes make no span overdue.
- **That members are agreed early when an empty device is filled.** Two of four fills never streamed, since the spans of history overflowed the leader's queue, which dropped some of the members' until the last sweep. So history now waits for the members there, for a sixteenth of the backlog at most. Leaving it an eighth of the link, as beside heads, still overflowed the queue.
- **That a quarter of duplicates was a safe point to stop.** With half of the guess wrong, an existing test of the bytes failed by 10%. It is now an eighth, and failed groups do not count.
- **That the sender was all that bound.** Its thread is now idle three quarters of the time, and the week is only a third faster.

The first version of `a_flood_in_the_stream_gets_only_its_share` counted the thief's own share of the everyday facts as honest. It now leaves those out, and has the same limit.

## What stands in the way

- **The receiver's one committing thread** takes 3.0 s of CPU for a week, which is 21 µs a fact, and 4.0 s with its syncs and its waits for a core. The target leaves it 21 µs in all, and 16 µs when filling. Its profile is flat: indexing 45%, packing records 12%, writing 13%, allowances 9%, and lookups of revoked keys 7%.
  Index entries were not moved to the workers. Each holds its record's position, which depends on the length of every record before it, and what a record is packed against is decided under the lock.
- **The receiver's CPU** is 10.4 s at best, or 2.6 s on four cores. Signatures are a third of it, and their square roots half of that.
- **The heads** take about a second before the stream begins, in which the receiver is nearly idle.
- **An import** commits one part at a time, with the same commit. Its authors come in random order, so that costs more.

## To measure it

    python3 scripts/speed prepare CHECKOUT
    python3 scripts/speed measure CHECKOUT --only week empty bundle start
