# Time and memory at 3 and 30 million facts

Everyday work costs about the same at both sizes. Jobs that read the whole store take 7 to 13 times as long at 30 million. Repair and compaction take longer still, and **neither was run to its end** at that size.

## Method

- **The network.** It has 25 regions, 2,500 teams and 37,500 live devices. Over four years, about 20,000 devices were retired and replaced. About 60% of the facts enroll subkeys, 30% are rosters of 15 members, and 10% are revocations. The two sizes differ only in how busy the teams were.
- **The store** was filled by 48 imports, one for each month, into a running root. A script signed the facts.
- **The programs** were optimised daemons that met over loopback. They were commit `bfbd09b2`, except that `7ff5a3ad` did the small import, the small snapshot and the first half of the large import. The root had 4 threads for signatures, and the other devices had 2. `ample_memory` was off.
- **The machine** was an AMD EPYC server with 32 logical cores, and other work kept its load between 15 and 190. The stores lay in memory, so no figure includes a disk. Trust processor time more than wall time.
- **Each figure is one run,** except that starts, short meetings and the revocations of devices are medians of three. Memory is the peak resident size, with about 25 MiB of code.

## Everyday work

| | 3 million | 30 million |
| --- | --- | --- |
| log; index; second folder | 613; 291; 75 MB | 6,149; 2,605; 667 MB |
| a start, also after a kill | 0.03 s, 30 MiB | 0.03 s, 33 MiB |
| a question: median; 99th percentile, of about 6,000 | 0.5; 2.6 ms | 0.6; 1.8 ms |
| an idle meeting | 6 ms, 2.5 KB | 8 ms, 2.5 KB |
| a meeting with 300 facts to swap | 39 ms, 49 KB | 76 ms, 50 KB |
| a meeting that brings 20,000 facts: wall; receiver's processor | 3.0; 3.5 s | 3.8; 5.1 s |
| revoking a device; the meeting that passes it on | 10; 23 ms | 9; 26 ms |
| revoking a region's admin; the meeting that passes it on | 0.02; 0.4 s | 0.03; 0.9 s |
| the receiver's processor after that revocation | 2 s | 28 s |
| the first meeting of a phone that keeps one team | 11 s, 16 MB, 51 MiB | 7 s, 18 MB, 53 MiB |
| an idle daemon that has had meetings, without its code | 20 MiB | 90 MiB |
| `status` | 1.1 s | 1.3 s |
| **`status` just after a start** | 4 s, 81 MiB | **40 s, 204 MiB** |
| **time until a phone's calls of 3 s finish, after a start and a retirement** | 4 s | **46 s** |
| `export --urgent` | 1.4 s | 8.4 s |
| `fleet` | 2.7 s | 20 s |

Both bold rows wait for the list of unattached revocations, which is made anew after each start. The revocation itself crossed in the first call.

## Whole-store jobs

Each cell gives wall time, processor time and memory.

| | 3 million | 30 million |
| --- | --- | --- |
| `import` | 145 s, 412 s, 90 MiB | 1,656 s, 4,628 s, 260 MiB |
| `snapshot` | 18 s, the others not measured | 160 s, 160 s, 32 MiB |
| `provision --same-machine` | 13 s, 11 s, 45 MiB | 161 s, 161 s, 177 MiB |
| `provision` | 116 s, 295 s, 71 MiB | not run |
| `audit`, with 2 threads and with 4 | 79 s, 153 s, 82 MiB | 577 s, 1,828 s, 243 MiB |
| `compact` | 100 s, 245 s, 147 MiB | stopped after 1,380 s, 2,700 s, **715 MiB** |
| repair, after one file of the index is lost | 212 s, 213 s, 56 MiB | stopped after 660 s, 650 s, 52 MiB |

- Both audits found no disagreement. Two revocations of admins and some meetings ran beside the large one.
- The large compaction had written 3.9 GB of an expected 5. Its speed had fallen from 4.5 to 1.7 MB a second.
- The large repair had checked the log, and indexed 1.1 GB of its 6.1. Its speed had fallen from over 4 to 1.3 MB a second. At that speed it needs **about 75 minutes** in all, during which the device answers nothing. A second repair slowed in the same way.
- A whole export of the large store was stopped after 240 s and 4.2 GB.

## Power cuts and a full disk, at 3 million facts

A daemon ran on an ext4 image, and took facts through its API and from meetings. A power cut shut that file system down without flushing its journal.

There were 52 crashes. Of those, 36 were power cuts during writes, a start, an audit, a repair, a compaction or its last step. The other 16 were power cuts or kills, chosen at random, on a full disk.

- The device acknowledged 153,000 facts. After the crashes, 9,646 reads of the latest and of random ones all found their fact. Another 1,049 were refused during repairs.
- None of 4,600 questions about revoked keys and removed members got a yes. Over half were refusals. The others came after a meeting with a peer that held the same facts, so the reads are the stronger check.
- On the full disk, about 125,000 facts used 76 of the ballast's 96 MiB, and the device went on answering. With no ballast it took only revocations, and refused about teams.
- `compact` without room failed cleanly. `audit` on a full disk ended, and took 339 MiB.
- A repair ended in 368 s across 26 power cuts. Another, on a full disk, ended once there was room.
- The slowest start took 28 s.
