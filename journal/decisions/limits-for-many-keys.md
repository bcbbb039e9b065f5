# The limits and targets for many keys

**The limits for 25 and 200 revocations are 1.8 and 3.8 round trips, and their targets are 2.1 and 4.5.** The results of release 0.3.0 gave 0.8 and 2.8 as the limits, and 1.5 and 3.8 as the targets. Those limits were wrong, and no meeting with the default settings could have met those targets.

## What was wrong

A round trip of the standard link carries 6,250 bytes, and a packed revocation has 72. The old limits were half a round trip plus that airtime. They assumed that the carrier may send all its keys as soon as the link is up.

It may not. Anyone can record an opening and replay it, so a device sends only its first flight until the peer has proved that it is live. That flight has a fixed size, so that an outsider cannot tell devices apart by it, and holds at most 12 revocations. The proof costs one more round trip.

| keys | the old limit | with the proof of liveness | the old target | the target now | release 0.3.0, the slowest 1% |
| --- | --- | --- | --- | --- | --- |
| 1 to 4 | 0.54 | 0.54, since they fit the first flight | 0.9 | 0.9 | 0.97 |
| 25 | 0.5 + 0.3 = 0.8 | 1.5 + 0.3 = 1.8 | 1.5 | 2.1 | 2.44 |
| 200 | 0.5 + 2.3 = 2.8 | 1.5 + 2.3 = 3.8 | 3.8 | 4.5 | 6.22 |

So the old target for 25 keys was below the limit, and the one for 200 was the limit itself, with no time to verify or to flush. The new ones are 1.2 times the limit. Release 0.3.0 misses both of them too, so the correction turns none of its misses into a success.

The rows beside thieves get the same limits, and keep their targets of 2.5 and 5.

## The other choice

The old limits would hold for an opening that sends every new revocation unasked. The setting `long_first_flight` goes that way, and is off because it tells an outsider how much news a device has. [Its entry](long-first-flight.md) had already worked out the 1.8, and the page of results did not follow. A limit has to be that of the default settings, so it now counts the wait.

## Targets that changed with them

Two targets became stricter. A meeting of 150 facts each way may use 35 ms of processor time, in place of 45. A depot has 8 s for 500 callers, in place of 10.

The row `late` is new. One of its meetings in a hundred carries 29 keys, which takes 2.0 round trips with one flush. Its targets are 2.2 on the standard link, 2.3 on the weak one, and 125 ms of processor time for a side.
