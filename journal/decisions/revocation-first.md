# Getting a revocation across

> **Superseded.** This is the first design. Its handshake and its eager push remain, in another form; for the rest, see [one-reconciler](one-reconciler.md) and [accepted-facts](accepted-facts.md).

## The problem

The number that matters most is the slowest 1% of the time from link-up until a carried revocation is durable and in force
on both sides. The floor was put at about 2 round trips, since both keys must be proved first.

Figures here are single runs of `scenarios/meetings.jsonl` or its first 160 meetings, on a busy machine, unless said otherwise.
`results/first-design.md` has the careful ones.

## The handshake

| option | the listener may speak at | why not |
| --- | --- | --- |
| Noise XX | 1.5 round trips | a whole round trip later than needed |
| Noise NN, with signatures of the transcript | 1.5 | the same, and the device's key signs at every meeting |
| Noise IK | 0.5 | the dialer must know whom it is dialing |
| **Noise IX, keyed with the network's id** | **0.5** | |

These were counted, not built. IX has a price: anyone who knows the network's id can read the dialer's key off the air. XX would
hide it from a passive listener, though not from one who dials. A replayed first message gets an answer that only the real dialer
can read, and counts for nothing until a second message follows.

## What follows it

1. **A sketch of the urgent section alone**, 32 cells in the listener's first flight. The dialer decodes it, sends its own
   revocations (in force at 1.5 round trips) and asks for the listener's (at 2). This is the baseline: **2.5 at the median**.
2. **Rumours** (`08236a2`). The history showed two clusters, at 90 and 120 ms, by which side carried. What a peer lacks is nearly
   always what came last, and a packed revocation is 72 bytes, so the listener now sends its latest seven or so unasked.
   **1.77 at the median, 2.04 for the slowest 1%.** It costs 550 bytes in every meeting. They are taken only if they revoke a
   trusted key, or a flood of revocations would spread this way.

That is under the supposed floor, which assumed a handshake of one and a half round trips. What is left above 1.5 is 900 bytes of
airtime (0.15) and the commit. The slowest meetings of a run on a busy machine all start in the same millisecond: they are
waiting for one disk.

Two ideas were dropped:

- *The dialer's sketch in its first message* would save another half round trip. But it would go to a peer that has proved
  nothing, and a revoked peer is to get nothing.
- *Counting how often a rumour was already known*, and dropping it then, would save the 550 bytes. But a team that meets only
  itself would drop a rumour before the driver comes.

## Uneven cases

The usual scenarios carry one or two revocations of old devices, each the last to arrive. That is the case that rumours were built
for, so it says little about the others. `scenarios/uneven-revocations.jsonl` has 33 meetings that each differ in one way.
Round trips, at `6bb57d7` and `35f8c4c` in turn on an idle machine, medians of three. No run is more than 0.11 from its median, but
for the backlog (38 to 41).

| carried, beside 300 other facts | scenario lines | by the dialer: before | after | by the listener: before | after |
| --- | --- | --- | --- | --- | --- |
| 1 device | 4, 7 | 1.72 | 1.74 | 1.26 | 1.25 |
| 10 devices | 19, 31 | 1.86 | 1.84 | 2.48 | 2.47 |
| 25 | 58, 85 | 3.39 | **2.14** | 2.74 | 2.81 |
| 60 | 147, 209 | 3.86 | **2.63** | 3.24 | 3.32 |
| 200 | 411, 613 | 7.59 | **6.18** | 7.74 | **6.80** |
| a device that the peer has never heard of | 654, 666 | 3.17 | **1.77** | 4.07 | **2.33** |
| 1, after a flood of revocations | 704, 714 | 3.01 | **1.95** | 1.34 | 1.35 |
| 1, and the peer holds the flood | 717, 707 | 3.04 | **1.91** | 1.35 | 1.34 |
| 1, before a flood of revocations | 684, 694 | 3.00 | 3.10 | 3.66 | 3.66 |
| a revoked flooder's, of a key with a second sponsor | 727, 734 | 8.74 | 8.88 | 8.04 | 8.00 |
| a subkey | 650, 662 | 4.94 | 4.90 | 4.03 | 3.99 |
| a subkey, in a backlog of 40,000 | 675, 680 | 17 | 17 | 40 | 41 |

The traces showed four wastes:

- A dialer that could not decode the first sketch said nothing of its own revocations for another round trip. It now tells rumours
  too, as many as its count exceeds the listener's, up to 64. A wrong guess costs up to 0.1 (the listener's column, and "before a flood").
- A large honest difference was passed back twice, each side suspecting a crowd of the other's. Now only one that no sketch can hold is passed back, once.
- A new key's revocation always failed once, for want of its enrollment. That now goes along if it arrived shortly before. At first
  we did this for every revocation, and 48 of them took 4.7 round trips instead of 3.0; so it is done only for a few.
- Each rumour that was news was sent straight back to its teller, as a revocation that "arrived during the meeting".

The usual meeting is unchanged: 1.78 for the slowest 1%, and 1.26 times the floor, before and after.

**What stays slow.** Two hundred revocations are 14 KB, so 2.3 round trips are airtime. A subkey's revocation waits for the main sketch, and then
takes its turn among all the others of its class, of which that backlog has 4,000. A sketch for that class alone would cost bytes
in every meeting, and was not built. Rumours for the second sponsor would have improved this table and not the case, since the thief chooses the order.

## Keeping the way clear

- Messages are handled when the link can take an answer, not when they arrive. Otherwise the urgent answer would sit in a
  buffer while the same call decoded the main sketch.
- Nothing else is sent until the urgent difference is settled.
- The sender keeps only 160 ms of the link's own rate in flight, since a later revocation cannot overtake what a socket holds.
  At 200 ms and a 16 KB minimum, a revocation that is found midway took 12 round trips (`floods.md`); now it takes 9.
