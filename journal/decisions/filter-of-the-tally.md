# A filter of the tallied keys

## The problem

In a fleet of 480 real devices, a fifth of the meetings that carried revocations had 4 to 15 of them beside a live flood, and nearly all with 6 or more took over 2 round trips.
[The tally](around-crowds.md#the-tally) shows only how many more one side has, and that side pushes its latest arrivals. In a fleet both sides have news, and what a peer lacks is often not what came last. Those keys waited for the second sketch or for names.

A trace also showed 1 to 5 ms between the proof of liveness and the tally's push, in which the sketch and the guesses failed. And the whole reply waited for the commit of the peer's announced revocations.

## The options

| where the names of the 32 tallied keys could go | verdict |
| --- | --- |
| in a frame ahead of the echo | It [leaks](../rejected/dated-first-flight.md) |
| in the sketch's last six cells | The decoder of 0.2.0 needs every cell to end empty, so the sketch would be lost to it |
| in the listener's first 192 bytes | About 30 are free, and the dialer has no such frame |
| **in the room of the fifth revocation, only beside a flood** | Chosen. The size stays fixed, and 0.2.0 ignores it |

It is a Bloom filter of 512 bits, since many revocations can share the tally's date, and a filter degrades where a list would overflow. It is unsalted. A thief who sets the bits of a given key only sends that one the earlier ways.

As soon as the peer is live, each side sends up to 32 revocations that the filter lacks, in one `Latest`. That goes ahead of every comparison, and waits for no commit. A peer that has seen no flood sends no filter, and gets as many of the latest as its tally calls for.

## What it gains

Virtual time, the worse direction. Each side has 300 junk revocations of its own, and both got six shared revocations after their news.

| news on each side | without that push | with it |
| --- | --- | --- |
| 3 and 0 | 2.47 | 1.66 |
| 6 and 6 | 2.98 | 1.76 |
| 12 and 12 | 4.58 | 1.86 |
| 15 and 4 | 4.98 | 1.94 |
| 25 and 0 | 4.59 | 2.01 ([bug 9400](../bugs/bug-9400-a-second-sketch-shares-the-link-with-a-push.md)) |

The benchmark's row of 25 keys beside thieves gains nothing: 2.17 at the median before, and 2.18 after (20 meetings, 100,000 facts in memory). Its news is on one side and comes last, which the count already showed.

## What it costs

- Beside a flood four revocations are announced, so a fifth takes 1.65 round trips in place of 0.75. That is so with a peer of 0.2.0 too.
- An announcement beside a flood reads 32 records, which delays it by about 0.4 ms.
- 200 keys beside a flood take up to 0.1 longer in virtual time.
- It covers only what the tally counts: no key that came with its revocation, none in a crowd, and none that is dated before the peer's 32nd newest.
