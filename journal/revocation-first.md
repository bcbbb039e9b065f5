# Getting a revocation across

## The problem

The number that matters most is the slowest 1% of the time from link-up until a carried revocation is durable and in force
on both sides. The floor was put at about 2 round trips, since both keys must be proved first.

Figures here are single runs of `scenarios/meetings.jsonl` or its first 160 meetings, on a busy machine, unless said otherwise.
`results/scenarios.md` has the careful ones.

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

## Keeping the way clear

- Messages are handled when the link can take an answer, not when they arrive. Otherwise the urgent answer would sit in a
  buffer while the same call decoded the main sketch.
- Nothing else is sent until the urgent difference is settled.
- The sender keeps only 160 ms of the link's own rate in flight, since a later revocation cannot overtake what a socket holds.
  At 200 ms and a 16 KB minimum, a revocation that is found midway took 12 round trips (`floods.md`); now it takes 9.
