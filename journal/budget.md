# The phone's budget, and the alternatives

## The problem

On a phone the device runs in the background, so its memory, CPU and start-up must be small, and must not grow with the store.
The design aimed at that, but only real processes on stores of full size could show it. All rows, the commands and the machine are in
[`results/bench`](../results/bench/README.md). The machine was busy, so CPU time is used where it fits, and the sizes take turns where they can.

## Where it stands

| | 100,000 facts | 3 million | 10 million | the aim |
| --- | --- | --- | --- | --- |
| private memory when idle, after the worst of the work below, MiB | 13.0 | 13.5 | 13.8 | 16: met |
| its peak in meetings; in a month's merges; in a flood of a million | 11; 19; 41 | 13; 23; 41 | 14; 25; 41 | 64: met |
| CPU when idle, ms in 5 s | 0 | 0 | 0 | 0: met |
| start to the end of a first meeting of 300 facts, ms | 125 | 144 | 171 | twice the smallest: met |
| the same, with a cold page cache | 176 | 510 | 776 | |
| CPU of a 300-fact meeting, in times its signatures: unshaped | 4.1 | 5.2 | 6.5 | 3: **missed** |
| the same, on the standard link | 6.7 | 7.5 | 9.1 | 3: **missed** |
| disk, in times the facts' bytes | 1.39 | 1.30 | 1.29 | 1.3: **missed** when small, just at it at 3 million |
| slowest 1% of meetings while sealing or merging (and otherwise), ms | 143 (137) | 270 (142) | 184 (168) | no stall |
| slowest 1% of questions, likewise | 6.0 (4.8) | 5.7 (5.1) | 6.5 (6.0) | no stall |

- **Start-up.** A quieter, shorter run gave 50, 65 and 76 ms: 1.5 times, as does CPU time (36, 45, 55 ms). Cold, it does grow, by 4.4 times,
  and by 6.2 in that other run: the meeting fetches 24, 61 and 92 MiB. The machine's virtual disk may have a cache of its own.
- **Meetings** cost 41 to 90 ms of CPU for both sides together, of which the signatures are about 10. An earlier version took 5.1 and 5.8 times
  its signatures at the two smaller sizes. The standard link costs more, probably because facts come in small pieces, each its own batch and commit.
- **Disk.** The first index came to 1.43 and 1.34 times. A small store is worse because a larger share of its facts are short enrollments:
  it has the same 40,000 devices. After a month's growth it is at 1.32.
- **Stalls.** The month is 2,000 meetings with no rest between them. The 270 ms is the fifth slowest of 410 meetings; the slowest took 573 ms, and
  the slowest with no merge under way 536, so the machine's other work could explain it. No question took over 31 ms. A month does not bring on the
  merge of a large store's whole index. An empty device that takes 3 million facts builds all of its own, and peaks at 36 MiB.

## Does memory level off?

In [a fleet run](../results/fleet/README.md) a device's memory rose from 1.4 to 8.3 MiB and was still rising after four simulated hours, which is a few dozen meetings. A cache that
is filling and a leak look alike for that long. So [`bench budget --only ageing`](../results/bench/ageing.md) reads it each time that the number of meetings has doubled. The last column
is 120 days and 2.4 million new facts, with questions asked throughout.

| MiB, after so many meetings | 15 | 31 | 62 | 125 | 250 | 500 | 1,000 | 2,000 | 4,000 | 8,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| at rest, from 3 million facts (`07a55c0`) | 9.2 | 10.5 | 11.1 | 13.2 | 15.7 | 15.0 | 13.4 | 14.4 | 13.3 | 13.8 |
| the same, earlier (`1911a12`) | 9.7 | 10.7 | 11.4 | 14.1 | 14.8 | 15.0 | 13.6 | 14.3 | 13.3 | 15.0 |
| at rest, from 100,000 facts (`1911a12`) | 7.0 | 8.6 | 9.6 | 12.4 | 13.8 | 15.0 | 15.4 | 14.3 | 15.3 | 15.0 |
| the highest so far, in the first row's run | 10.6 | 12.4 | 13.6 | 16.4 | 18.4 | 21.9 | 21.9 | 28.4 | 28.5 | 32.6 |

It levels off at 13 to 16 MiB after some 250 meetings, whatever the size of the store. That meets the aim of 16 with little to spare, and is 2 MiB above the table at the top.
What fills is capped: 3 MiB of the index's branch blocks, about 3 MB of enrollments, and the filters of small runs. The rest was not broken down.
The highest mark is still creeping up at the end, by a few MiB for each doubling. It is half of its aim of 64, and we have not shown where it stops.

Reading the code for a leak found one, which only a thief could cause. Each roster of a made-up team could add an entry to the remembered stretches of teams without
a conflict (`trust/quiet.rs`). They are now capped.

## Catching up on a fast link: a miss

The aim was 70% of the bare rate of checking signatures in batches on the same cores.

| | cores | facts a second | bare | by the clock | by CPU time | peak, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 140,000 behind, of 3 million | 1 | 7,440 | 32,784 | 23% | 33% | 16 |
| | 2 | 8,979 | 63,652 | 14% | 33% | 20 |
| | 4 | 8,150 | 83,935 | 10% | 31% | 20 |
| | 8 | 9,191 | 125,551 | 7% | 31% | 24 |
| empty, to 3.14 million | 8 | 26,719 | 204,899 | 13% | 41% | 36 |

More cores do not help: only signatures are spread over them. In a profile of an earlier version, the receiver's meeting thread spent 44% of its time
summing the index for sketches, 20% unpacking and 26% committing, one after another. [wire.md](wire.md) has what was tried. A radio carries
under 1,000 facts a second, so this is felt only on Wi-Fi or a cable.

## The flood's peak

A flood first took a process to 65 MiB. The guess was the meeting, and it was wrong: the receiver peaked near 31 MiB. The peak was in the
accomplice, which is handed the flood through the local API. Its requests run on whichever thread of a pool is free, and glibc keeps a heap for each thread.

| a flood of 400,000, on 32 cores | peak, MiB | its meeting, s |
| --- | --- | --- |
| requests of 2 MiB | 65 | 12.1 |
| one heap for all threads (`MALLOC_ARENA_MAX=1`) | 31 | 19.8 |
| **requests of 1 MiB** | 45 | 12.5 |

One heap makes the threads that check signatures share a lock, and it was slower in this one noisy run. So the client's requests were halved.
A caller who sends the API's largest body, 16 MiB, gets one commit of that size, which was not measured and may well exceed the budget.

## Against negentropy

![Time to sync, against negentropy](../results/bench/alternatives.svg)

At 300 differing facts meetsync takes 0.5 s. That is 3.4 times as fast on recent facts and 6.8 times on scattered ones; the aims were 2.2 and 4.
It is ahead at every size from 0 to 20,000. A second run gave 3.3 and 6.7.

Both get fresh copies of the same two stores, and store what they receive with the same code. Negentropy is spared a handshake, encryption, a closing
digest and the building of its index, and asks for facts by 8 bytes as soon as it knows of them. Its times agree with the earlier research's model
(1.7 and 3.5 s, against 1.6 and 3.3).

- With no difference, meetsync's lead of 15 to 20 ms is the crate's scan of its 3 million ids. A store with cached sums would put negentropy
  a few milliseconds ahead there, and it sends a third of the bytes.
- On recent facts most of the gain is from packing the bodies, which could be put behind negentropy too. On scattered ones it is from finding the difference.
- The rosters here list the same members in every version, which suits packing. Changing ones cost 7 bytes more a fact ([wire.md](wire.md)).

## How it is measured

- Private memory is anonymous memory, resident or swapped. Its peak is the kernel's high-water mark less the program's code, so no spike falls between samples.
- For a cold start the device gets its own copy of the store, which is then dropped from the page cache with `fadvise`. The run fails unless the process read from disk.
- After every meeting, each side's feed must show exactly the facts that the other held.
