# The slowest 1% of `meetings`

## The problem

At `a4971332` a carried revocation was in force after 0.85 round trips at the median, but 1.3 at the slowest 1%, against a target of 0.8. Nobody had traced those meetings.

| alternating runs on an idle server: median; slowest 1% | 1 | 2 | 3 |
| --- | --- | --- | --- |
| 0.1.0 | 1.07; 1.58 | 1.01; 2.91 | 1.43; 2.97 |
| `a4971332` | 0.88; 1.38 | 0.84; 1.22 | 1.38; 2.46 |

In the third pair the server's host was busy. Every sync was timed in these runs: in the first two, the log's took 0.6 to 0.9 ms at the median, and 3.5 to 5.5 at the slowest 1%.

## A wrong guess

The slow meetings came in bunches, so we blamed the disk, which 16 devices share. A short run with a phone's flash, where a sync is a fixed wait, seemed to agree: 0.98; 1.04.
But the whole run gave 0.99; 1.42, and in a run on the real disk the 20 slowest all lay in its second half. So something grew.

## The cause

We logged each step in real daemons, on a busy machine, with a real-time priority. In the slow meetings every thread stood still for about 15 ms, just after some device had put a revocation in force.
A profile of the end of the run gave 17% of all CPU to the offer of orphans. A revoked device's revoked subkeys are orphans, so after a few thefts a store has over 1,024.
From then on each revocation had maintenance make the offer again, on every device, though few meetings ask for one.

| option | |
| --- | --- |
| a higher threshold | The cost grows with the orphans, so it would only come later and be larger |
| make it only when a meeting asks | The first short meeting after a flood's fall would have to wait for it |
| keep the offer up to date in place | Its order is fair down the tree, so one key can move every page |
| **after an offer that went unused, wait for a meeting to ask, or for 1,024 more orphans** | One number in memory |

| with 10 ms for each fsync, in ms: median; 90%; 98% | before | after |
| --- | --- | --- |
| from in force until a listener's API has answered | 0.8; 11.5; 16.8 | 0.6; 1.8; 3.1 |
| the same on a dialer | 0.6; 2.3; 14.4 | 0.6; 1.6; 2.7 |

That is one run each. The slowest 1% of the second was 2.6, since one round's syncs stalled for up to 90 ms while others used the disk.

## What is left

| a listener, median | ms |
| --- | --- |
| from link-up until the dialer's first byte | 0.5 |
| flight | 25 |
| the dialer's handshake and five revocations: three packets, between two of the listener's | 9.8 |
| unpacking, a worker, the signatures and staging | 0.9 |
| writing the seals | 0.6 |
| one round of syncs; with a phone's flash | 3.4; 10.7 |
| spoiling the old seal, and publishing | 0.7 |
| the API's answer, which the lab times | 0.6 |

**So 0.8 at the slowest 1% is out of reach on this wire and disk.** The air alone takes 0.71 round trips whenever the fifth revocation is waited for, which leaves 4.7 ms, and the slowest 1% of single syncs take as long.
The limit of 0.54 counts one revocation on an empty link, but the frozen opening puts a handshake ahead of it, and the peer's opening beside it. On the weak link the same five packets take 0.83 round trips, against a target of 0.9.

Taking each packet's revocations at once would gain 4 ms where the news is in the first. It was not built: a tenth of these meetings carry four or more, which would then need two commits, so the slowest 1% would get worse.

## Measured on an idle server

`2ba068df` has the change, and ran [in turn with 0.1.0](../checks/speed-against-0.1.0.md#again-at-2ba068df). `c36e6ad0` lacks it, and is from the earlier benchmark on that page.

| round trips: median; slowest 1% | 1 | 2 | 3 |
| --- | --- | --- | --- |
| `meetings`, 0.1.0 | 1.01; 1.33 | 1.03; 1.38 | 1.04; 1.38 |
| `2ba068df` | 0.85; **1.06** | 0.85; **1.03** | 0.83; **1.01** |
| earlier, `c36e6ad0` | 0.86; 1.32 | 0.87; 1.38 | 0.86; 1.24 |
| with 10 ms for each fsync, 0.1.0 | 2.14; 2.49 | 2.14; 2.35 | 2.14; 2.37 |
| `2ba068df` | 1.01; **1.22** | 1.00; **1.22** | 0.98; **1.22** |
| earlier, `c36e6ad0` | 1.01; 1.36 | 1.01; 1.45 | 1.01; 1.44 |

**The runs bear out the gain, and every one misses its target,** of 0.8, or 1.1 with the flash.
The slowest 1% fell from 1.32 to 1.03, and with the flash from 1.44 to 1.22, while the medians hardly moved. 0.1.0 gave 1.38 in both benchmarks, and with the flash 2.47 and then 2.37, so the machines were much alike.

They do not show that this change alone did it, since 105 commits lie between the two.
Nor do they show that only the wire and the disk are left. The air and a slow sync add up to about 0.8, and the slowest 1% is 11 ms above that. With the flash it is 11 ms above the median. That rest was not traced.

## Every row

The rows that [`215e0d4c` misses](../results/release-0.2.0/README.md#revocations). What follows a † is from one run of that commit, with 3 million facts, on a busy machine. The other reasons were measured on earlier code, and mostly on a busy machine too.
After a †, the time on the air counts all bytes that had crossed, both ways, when the revocation was in force. So it can hide flights and work that overlap with them.

| | target | runs | what was measured | what was not |
| --- | --- | --- | --- | --- |
| `meetings` | 0.8 | 1.01 to 1.09 | The air takes 0.71, and a slow sync 0.1: [above](#what-is-left) | the last 0.2 or more |
| on a phone's flash | 1.1 | 1.21 to 1.31 | The same, with 10.7 ms for the syncs, which explains the median of 1.0 | the slowest 1% |
| `meetings-weak` | 0.9 | 1.01 to 1.05 | The air takes 0.83 | the last 0.15 or more |
| `week-behind` | 0.8 | 0.86; 0.89 | † Flight takes 0.5, and the 1.0 to 2.0 KB that have crossed by then 0.16 to 0.32. In 19 of 20 meetings, of 0.70 to 0.83, that leaves at most 0.06, whatever the backlog | 0.13 in the slowest, of 0.94 |
| 25 at once | 2.1 | 2.49; 2.55 | † The first flight holds five, and more cost another round trip: up to three on a side took 0.73 to 0.83, and six 1.8. So 25 took 2.02 to 2.27 in 12 meetings: 0.7 on the air (4.3 KB), and 1.33 to 1.58 with the air free | the last 0.25 of the benchmark's slowest, which did not recur |
| 200; 300 at once | 4.5; 6.5 | 7.1; 8.2 to 9.5 | With half on each side, [naming the keys and an idle link](many-revocations.md#what-is-left) take 0.9. The receiver needs up to 0.7 ms for each, against 0.58 of airtime. † Of 200 on one side, the air takes 2.8 and is free for 1.8 to 2.1; on both, 3.2 to 3.4 and 2.5. Of 300, 3.9 to 4.0 and 1.8 to 2.3; on both, 4.5 to 4.7 and 2.4 to 3.6 | how the free air divides between flights and work; what lies above this run's slowest, 6.0 and 8.0 |
| `harder-floods` | 4 | 4.44; 4.82 | In a meeting of 4.0, [the carrier first had to hear of the key's second sponsor](many-revocations.md) | what lies above 4.0 |
| during a backlog | 1.5 | 1.19; 1.57 | [The syncs of the backlog's commit, and its own](waiting-for-turns.md#beside-a-merge-or-a-backlog-and-after-a-start) | |
| 200 carriers | 8 | 6.46; 8.24 | [The wait for a first turn](waiting-for-turns.md#200-carriers-at-one-depot) | |
| a sync on a phone's flash, in floors | 1.4 | 1.41 to 1.44 | The same meetings take 1.29 without the flash. † The median of the first 23 took 387, 448 and 616 ms with fsyncs of 0, 10 and 30 ms. By that slope a sync waits for six to eight flushes in a row, which is enough to account for the miss | which files' syncs those are |
