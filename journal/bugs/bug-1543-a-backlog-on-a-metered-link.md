# Bug 1543: a backlog on a metered link passes the cap, and slows the asking for revocations

Status: open (stall). While a device fetches a backlog over a metered link, the link carries up to 1.8 times the bytes that the device counts. Set `metered_bytes_per_day` to half of what you can afford.

**Found by** [an independent check](../checks/check-of-the-radio.md). **Open.**

A phone dialed a depot that had 30,000 enrollments of a thief, through a relay that counted all that either side sent. What is in flight at the cut is paid for, and is neither counted nor kept.

| link | counted, of two meetings | sent |
| --- | --- | --- |
| 20 Mbit/s, a round trip of 40 ms | 127 KB | 213 KB |
| 1 Mbit/s, 600 ms | 144 KB | 253 KB |
| 128 kbit/s, 600 ms | 126 KB | 171 KB |

The next try also waits until 64 KiB are earned: 13 minutes at the default cap instead of 5, and ten times that at a tenth of the cap. The phone did answer about keys outside the thief's subtree.

The two pull against each other. Charging an estimate of what was in flight would double the wait, and smaller tries would waste more at each cut. To end both, the peer must be told the limit and stop there, which takes a new message.

Test of the wait, expected to fail: `a_metered_peer_is_asked_as_often_under_a_flood`.

## A second look

It was left. By the table, a cut wastes 23 to 55 KB, and the default cap earns 26 KB in five minutes. If a smaller try wastes as much, one every five minutes would move 1.9 to 3.1 times what is counted. That is worked out, and was not run.

## Measured

**That guess was wrong:** a smaller try wastes less. A dev build with tries of 24 KiB ran beside `215e0d4c`, with the same flood and links, three first meetings each.

| link | sent for each byte counted: 64 KiB; 24 KiB | bytes sent for each fact that was kept |
| --- | --- | --- |
| 20 Mbit/s, 40 ms | 1.55; 1.79 | 332; 425 |
| 1 Mbit/s, 600 ms | 1.75; 1.55 | 335; 373 |
| 128 kbit/s, 600 ms | 1.31; 1.55 | 254; 320 |

So it does not mend the cap. But the default cap earns 24 KiB in under five minutes, so it should end the longer wait, for 11 to 28% more bytes a fact. That was learned after the code was frozen, and is worth doing.
The same constant limits a meeting for a revocation, which should keep its 64 KiB.
