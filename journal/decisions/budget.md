# The phone's budget, and the alternatives

> **The figures are of the first design**, but for those of the 64 hostile peers, which are of the second. The shared budget remains. [The results](../results/README.md#what-a-device-costs) have the current figures.

## The problem

On a phone the device runs in the background, so its memory, CPU and start-up must be small, and must not grow with the store.
The design aimed at that, but only real processes on stores of full size could show it. All rows, the commands and the machine are in
[`results/bench`](../results/bench/README.md). The sizes take turns where they can.

## Where it stands

At `4bf7b3e`, on a machine that ran nothing else.

| | 100,000 facts | 3 million | 10 million | the aim |
| --- | --- | --- | --- | --- |
| private memory when idle, after the worst of the work below, MiB | 14.8 | 12.6 | 15.4 | 16: met |
| its peak in meetings; in a month's merges; in a flood of a million | 9; 22; 42 | 11; 24; 41 | 13; 21; 40 | 64: met |
| CPU when idle, ms in 5 s | 0 | 0 | 0 | 0: met |
| start to the end of a first meeting of 300 facts, ms | 49 | 67 | 67 | twice the smallest: met |
| the same, with a cold page cache | 96 | 312 | 498 | **missed**, if it is to hold cold |
| CPU of a 300-fact meeting, in times its signatures: unshaped | 3.9 | 5.4 | 6.3 | 3: **missed** |
| the same, on the standard link | 6.7 | 7.9 | 9.6 | 3: **missed** |
| disk, in times the facts' bytes | 1.39 | 1.30 | 1.29 | 1.3: **missed** when small, just at it at 3 million |
| slowest 1% of meetings while sealing or merging (and otherwise), ms | 54 (49) | 78 (72) | 91 (83) | no stall |
| slowest 1% of questions, likewise | 1.0 (0.8) | 2.2 (2.5) | 2.1 (2.2) | no stall |

- **Start-up.** Cold, it grows by 5.2 times, and by 4.4 and 6.2 in two earlier runs: the meeting fetches 24, 64 and 86 MiB. The machine's virtual disk may have a cache of its own.
- **Meetings** cost 38 to 95 ms of CPU for both sides together, of which the signatures are about 10. Index lookups are nearly half.
  The standard link costs more, probably because facts come in small pieces, each its own batch and commit.
- **Disk.** The first index came to 1.43 and 1.34 times. A small store is worse because a larger share of its facts are short enrollments:
  it has the same 40,000 devices. After a month's growth it is at 1.32.
- **Stalls.** The month is 2,000 meetings with no rest between them. The slowest beside a merge took 118 ms, the slowest of the others 173, and no question took over 8.
  A first run on a busy machine had shown 573 ms, which was the machine. A month does not bring on the merge of a large store's whole index.
  An empty device that takes 3 million facts builds all of its own, and peaks at 40 MiB.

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

It levels off at 13 to 16 MiB after some 250 meetings, whatever the size of the store. That meets the aim of 16 with little to spare.
What fills is capped: 3 MiB of the index's branch blocks, about 3 MB of enrollments, and the filters of small runs. The rest was not broken down.
The highest mark is still creeping up at the end, by a few MiB for each doubling. It is half of its aim of 64, and we have not shown where it stops.

Reading the code for a leak found one, which only a thief could cause. Each roster of a made-up team could add an entry to the remembered stretches of teams without
a conflict (`trust/negative_cache.rs`). They are now capped.

## Catching up on a fast link: a miss

The aim was 70% of the bare rate of checking signatures in batches on the same cores.

| | cores | facts a second | bare | by the clock | by CPU time | peak, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 140,000 behind, of 3 million | 1 | 15,028 | 39,439 | 38% | 44% | 18 |
| | 2 | 20,368 | 78,598 | 26% | 44% | 20 |
| | 4 | 22,125 | 145,124 | 15% | 41% | 23 |
| | 8 | 23,057 | 218,302 | 11% | 46% | 22 |
| empty, to 3.14 million | 8 | 43,695 | 219,308 | 20% | 52% | 40 |

We first reported 7 to 23%, from a busy machine; most of the difference is the machine, not the code.
More cores help little: only signatures are spread over them. In a profile of an earlier version, the receiver's meeting thread spent 44% of its time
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

## Sixty-four hostile peers

Each meeting had its own limits, and nothing bounded their sum. The daemon gave turns by key, of which a stolen admin has any number.
`bench budget --only liars` sets 64 spare keys of one admin on a real daemon. They speak the protocol by hand, and call again whenever they are cut.
An honest device has 20 meetings of 300 facts beside them. The six lies are the dearest that we found by reading the meeting's code.

| the lie | peak MiB before | after | after, 3 million facts | idle afterwards, 3 million | slowest honest meeting on one core, ms: before | after | after, 3 million |
| --- | --- | --- | --- | --- | --- | --- | --- |
| packed copies of the largest roster | 350 | 29 | 33 | 13 | 1,592 | 226 | 387 |
| wrong signatures | 223 | 32 | 37 | 14 | 1,270 | 450 | 614 |
| lists of empty parts | 32 | 8 | 14 | 12 | 708 | 334 | 306 |
| spans under deep, made-up chains | 206 | 33 | 39 | **23** | 589 | 601 | 395 |
| asking for 8,192 facts, as the listener | 635 | 24 | 28 | **16.5** | 2,188 | 323 | 389 |
| 2,048 agreements with the longest addresses, as the listener | 487 | 36 | 43 | **30** | 2,217 | 426 | 389 |

The store had 100,000 facts unless it says otherwise. Memory is the larger of a run on one core and one on 20 to 32. Each figure is a single run, on a machine whose load was
two to four times its cores, so the times are rough: on many cores, where the daemon and the liars competed for them, the slowest took up to 1.6 s. No honest meeting was cut.
The peak meets its aim of 64. **The idle aim of 16 is missed after three of the lies.** The likely cause, which we did not confirm, is that what stays, such as caches
and agreements, was allocated in between what the liars held, and keeps those pages from being given back. It was later [confirmed and mended](processor.md#idle-memory).

The mechanism is `device/budget.rs`, in the library, so an app that embeds it needs to do nothing.

- **Time.** A session works only in its turn. There are two to four turns, and the meeting's own fair queue hands them out by the time that each subtree has had.
  Long work gives way between commits, messages and lookups. Whoever takes the last free turn commits 32 KiB at a time instead of 1 MiB, so a lone meeting is as fast as before.
- **Memory.** Each meeting says what it holds. Input and lookups are charged before the work, and the rest after each message. Beyond 16 MiB in all, the largest meeting of the
  largest subtree is cut and freed at once. Peers that are not admitted count as one subtree.

| option | what came of it |
| --- | --- |
| a fixed 256 KiB for each meeting | not built. An honest device that catches up needs more, and one request for facts can hold 8 MiB |
| each meeting ends itself when its subtree is over a share of what is free | not built. It needs no reaching into other meetings, but thieves in several subtrees who come first leave nothing for an honest one |
| cutting the largest, 24 MiB, glibc's default of a heap for each thread | asking for facts still peaked at 268 MiB. Our guess had been that freed memory is free, but each heap kept what its thread had once held |
| the same, with four heaps, and with two | 81 and 64 MiB, and honest meetings took up to 5 s, since 4,096 lookups were one piece of work |
| **16 MiB, two heaps, lookups charged first and done 256 at a time** | the table above |

The ordinary meeting on the standard link first took 12% more processor time (128 ms against 114), since every packet measured the queue of facts anew and went through the
queue of turns. The first is now kept and the second skipped when nobody waits: 59 and 69 ms against 65 and 69, in two pairs of runs on a smaller store. Two heaps did not
slow catching up beyond the noise (4,300 to 6,800 facts a second against 4,100 to 7,700, on that busy machine).

What it does not do:

- The limit on heaps is the daemon's. An app on glibc with a thread for each meeting should set it too. Other allocators were not measured.
- What a meeting holds is an estimate from its own tables, and the commits of those who have a turn come on top.
- The largest single step is one group of facts, which can have a thousand signatures. A thief's own subtree, honest devices below it included, shares its fate.
- Many honest devices that all catch up from one hub at once can exceed the budget too. Some are then cut, and keep what crossed. Raise `max_meetings` or `meeting_memory_bytes` there.

## Against negentropy

![Time to sync, against negentropy](../results/bench/alternatives.svg)

The plot is of the release, and [its figures](../results/README.md#against-negentropy) measure the share of packing. What follows is of the first design.

At 300 differing facts meetsync takes 0.5 s. That is 3.5 times as fast on recent facts and 6.9 times on scattered ones; the aims were 2.2 and 4.
It is ahead at every size from 0 to 20,000. Two earlier runs gave 3.3 and 3.4, and 6.7 and 6.8.

Both get fresh copies of the same two stores, and store what they receive with the same code. Negentropy is spared a handshake, encryption, a closing
digest and the building of its index, and asks for facts by 8 bytes as soon as it knows of them. Its times agree with the earlier research's model
(1.7 and 3.4 s, against 1.6 and 3.3).

- With no difference, meetsync's lead of about 15 ms is the crate's scan of its 3 million ids. A store with cached sums would put negentropy
  a few milliseconds ahead there, and it sends a third of the bytes.
- On recent facts most of the gain is from packing the bodies, which could be put behind negentropy too. On scattered ones it is from finding the difference.
- The rosters here list the same members in every version, which suits packing. Changing ones cost 7 bytes more a fact ([wire.md](wire.md)).

## How it is measured

- Private memory is anonymous memory, resident or swapped. Its peak is the kernel's high-water mark less the program's code, so no spike falls between samples.
- For a cold start the device gets its own copy of the store, which is then dropped from the page cache with `fadvise`. The run fails unless the process read from disk.
- After every meeting, each side's feed must show exactly the facts that the other held.
