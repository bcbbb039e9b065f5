# A burst of revocations on real devices

## The problem

In virtual time 200 revocations cross in 3.9 round trips. Real devices with 3 million facts took 4.7 at the median, and over 7 in one meeting of five, or more once their teams had many earlier revocations. The target is 3.8.
Traces of both devices and a profile of the receiver showed why.

| where | cause | what changed |
| --- | --- | --- |
| the slowest meetings | An admin's revocation cuts off the marks below it. The announced counts then understate the burst, the guess fails, and both sides name their keys | The guess goes back through the latest revocations, and restores the marks below each admin (`opening/rewind.rs`). If the tallies show more news, it also tries each later point at which the counts add up |
| the sender: 8 ms | It compared the peer's sketch only once it might reply, though that had been whole for 13 ms | It compares during that wait (`opening/comparing.rs`) |
| the receiver: about 50 ms of the commit lock | Maintenance retired the revoked admins' subtrees, 1,024 items at a time, and each commit of the burst waited | It stops after any 128 if a commit waits |
| the receiver: the last commit | A revocation takes it about 0.45 ms, against 0.58 on the link, so the last message of 40 added 18 ms | The messages shrink towards the end of a burst, to about six |
| the receiver: `View::mark` | It searched every table for members below a device, which can enroll none | That search is left out |

## What it gains

Real processes on the standard link, in round trips: the median, and the slowest of 16 meetings of 200 keys or 50 of 25. The builds took turns. The machine had a load of 55 to 90 on 32 cores, so the lab ran on four cores with real-time priority, with the stores in memory.
So few meetings give no slowest 1%. The later build also has [the tally](around-crowds.md).

| keys, seed | before | now | with `long_first_flight` | target |
| --- | --- | --- | --- | --- |
| 200, 11 | 5.18; 7.72 | 4.23; 4.34 | 3.74; 3.93 | 3.8 |
| 200, 12 | 6.87; 7.67 | 4.23; 4.43 | 3.78; 3.98 | 3.8 |
| 200, 13 | 4.71; 7.55 | 4.32; 4.55 | 3.82; 4.30 | 3.8 |
| 25, 11 | 2.17; 2.24 | 2.08; 2.17 | 1.56; 1.94 | 1.5 |
| 25, 12 | 2.20; 2.30 | 2.08; 2.16 | 1.55; 1.66 | 1.5 |
| 25, 13 | 2.15; 2.29 | 2.07; 2.17 | 1.52; 1.60 | 1.5 |

Each change by itself, as the cost of switching it off, with seed 11 and 200 keys. These are single runs, and 0.1 is within their noise.

| without | median; slowest |
| --- | --- |
| nothing | 4.23; 4.34 |
| maintenance that gives way | 4.57; 5.03 |
| shrinking messages | 4.41; 4.50 |
| the restored marks | 4.41; 4.68. The tally then stood in, but it is now used only beside a flood. In virtual time, 200 devices and 3 admins take 5.6 to 6.0 without them, and 3.95 with them |
| the early comparison | 4.37; 4.70 |
| the search that is left out | 4.31; 4.50 |

In these runs each message had a quarter of what was left, and now it has a third. With a third, 50 meetings of 200 keys with a new seed took 4.25, and 4.53 at the slowest.
Those runs also guessed for a carrier with far fewer marks than its peer. That made the meeting after a large subtree's fall read every mark, so a burst that cuts off over 44 marks more than it adds is now left to the names, as before.

## What it costs

- A burst of 200 takes about 11 messages in place of 7. That is 0.03 round trips of airtime, and more commits on a fast disk.
- A replayed call can have a listener compare up to 512 revocations: about 20 ms and 100 KB, which count as a stranger's. That is skipped whenever another meeting waits for the processor.
  What the listener sends does not change, but how long it is busy depends on how far it is ahead. Timing is [not hidden](../../docs/behaviour.md).
  A second opinion took that for the leak that keeps [the long first flight](long-first-flight.md) off, so the early comparison now needs that setting too. The figures here were taken with it, and the default loses about 0.1 round trips for 200 keys.

## Why the targets are still missed

These parts are read from the traces, and rounded.

| round trips | 25 keys | 200 keys |
| --- | --- | --- |
| until the peer is proved live | 1.12 | 1.12 |
| crossing | 0.5 | 0.5 |
| the revocations' airtime | 0.24 | 2.26 |
| other bytes on the shared link: frames, acknowledgements, and the receiver's own few latest | 0.07 | 0.17 |
| the last commit, and the feed that shows it | 0.15 | 0.18 |

The first three rows alone are above both targets. Only [the long first flight](long-first-flight.md) shortens the first, and it is off by default.

| idea | why not |
| --- | --- |
| pack below 72 bytes | 64 are the signature. The rest could give 0.1 for 200 keys, in a form that 0.2.0 cannot read |
| revocations in the listener's first 192 bytes | Two fit, which is 0.02 |
| the listener's handshake before its first questions are worked out | 1 to 3 ms, and only if the dialer is the carrier |
| no `Latest` from a side that is far behind | 0.09, but that side's own sixth to thirteenth revocations would then wait for the whole burst |
| streaming news on both sides until the peer has had enough | Not built. 100 on each side still take 4.7 in virtual time |

We first took the receiver's signatures for the bottleneck. They are checked beside the commits, and the commit lock is what is scarce.
1 to 4 keys on a phone's flash needed no change: the slowest of 100 took 1.03 before all this.
