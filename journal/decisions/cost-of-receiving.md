# Where a receiver's processor time goes

## The problem

After [the pipeline](receiving-pipeline.md), a week's backlog still cost the receiver about 80 µs a fact. Meetings of 0, 30 and 300 facts cost both sides 3, 11 and 42 ms, for targets of 2, 6 and 28.
**The changes below save about 7% of the week, and nothing that can be told from noise in a short meeting. No target is shown to be met.**

All figures are at 3 million facts, on a busy machine, with no link-time optimisation. One build's week took from 13.1 to 14.4 s of CPU, and from 11 to 21 s by the clock.
So each profile is given as a multiple of its curve arithmetic, which no change touched.

## What each step gained

| the receiver's week | all CPU | the allocator |
| --- | --- | --- |
| before (two runs) | 4.00; 3.88 | 0.47; 0.44 |
| a cached signer is not read from the log; index keys of 192 bytes need no allocation; a fact's bytes are not grown and shrunk; a sum does not read its first 96 entries again | 3.68; 3.61 | 0.37; 0.35 |
| and a roster's members are hashed once, a scan overwrites its key in place, and a fact with one signature has no list of them | 3.75; 3.59 | 0.37; 0.37 |

The changes within a row were not measured apart, and the last row's gain is within the noise.
Run side by side, the first and the last build took 13.8 and 12.8 s to receive, and 4.8 and 4.4 s to send. Under the profiler their meetings of 0, 30 and 300 facts took 5.3, 17.1 and 54.2 ms against 5.1, 16.1 and 52.5.

## The profiles that still miss

The receiver's, in per cent, from before those changes. The profiler makes a thread's start dearer than it is.

| | a week | 300 facts | 30 facts | none |
| --- | --- | --- | --- | --- |
| facts' signatures | 33 | 28 | 12 | |
| lookups ahead of the commit | 9 | 14 | 6 | |
| unpacking | 14 | 17 | 9 | |
| of which finding the signer; the earlier roster | 5; 4 | 7; 6 | 4; 3 | |
| building the commit | 12 | 9 | 5 | |
| writing and syncing it | 2 | 5 | 21 | |
| the link's thread: handshake and reconciling | 13 | 7 | 19 | 39 |
| maintenance | 7 | 5 | | 12 |
| the daemon's main thread, with the measurement's own request | | 3 | 9 | 25 |

The rest is mostly stacks that could not be followed, and threads' starts and ends.

- **A week has no hot spot left.** Outside the curve no function has 4%. The allocator had 12% in all, from dozens of callers with under 1% each.
- **300 facts** pay for scattered reads. Searches of large tables without a filter are 8%.
- **30 facts** are two fifths kernel. Half of the writing is the first round of syncs, which creates two files for the seals.
- **An empty meeting** is half kernel: sockets, and waking threads. The handshake is about 16%. Its maintenance here was the second copy's check after a start, which later meetings do not pay.

## What failed, and what was not tried

| option | verdict |
| --- | --- |
| glibc without fast bins | 3.88, and 0.45 for the allocator: within the noise |
| 200 blocks of each size in a thread's cache, not 7 | 3.92 and 0.54, with a peak of 50 MiB in place of 36 |
| more heaps, or another allocator | Not tried. Two heaps bound what a crowd of cut meetings leaves behind, and that would have to be measured again |
| a pool of threads for meetings and syncs | Not built. The library would own threads, and the syncs' jobs borrow from their caller |
| a cache of links whose key is an id's first four bytes | Not built: a thief could push out an admin with one ground id. It hashes the six bytes that the index has, and compares the whole id or the position |

We had expected one or two large wastes. The targets for 30 and 300 facts need fewer files in a commit and fewer reads for a fact, which are changes of design.

No existing test was changed.
