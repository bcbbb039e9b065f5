# A revocation before the handshake

## The problem

A carried revocation was in force after 1.8 to 2.1 round trips. It waited until both keys were proved, though it verifies itself and is no secret from a thief. The least possible is half a round trip and a commit.

## The options

| | why, or why not |
| --- | --- |
| push the latest after the handshake, as before | 1.75 round trips: a listener's first frame must be small and fixed, since anyone can replay a call |
| announce only a sketch | the revocation still needs a second flight |
| announce only the latest | a thief crowds them out, and one that is older takes three flights |
| **announce both, in a sealed frame of fixed size** | |

The frame holds five of the latest revocations of admins and devices, and a sketch of 44 cells. "Latest" is shared down the tree (`store/recently_revoked.rs`), so a thief's junk pushes out only its own.

A listener may not send more until it knows that the call is no recording. The dialer's **echo** of the listener's nonce shows that half a round trip before the handshake can.
Echoing only once the whole announcement had come left 24 revocations at 2.06 round trips. Echoing as soon as the nonce has come makes it 1.97.

## Which ones to announce

With the four that came last, the median was 0.87 round trips but the slowest 1% still 1.8. We replayed the schedules of `meetings` and `meetings-weak` without devices, and counted the meetings in which a missing revocation was not announced.

| announced | missed, of 701 |
| --- | --- |
| the last four to come; the last six | 71; 5 |
| the newest four by date | 6 |
| **the newest five by date, of the last twelve to come, and always the very last** | **1** |
| four erasure-coded sums over the last twelve | 0, but one thief's junk would make all four useless. Not built |

A revocation that came late is often old news to everyone else. But clocks are wrong, a thief picks its dates, and a revocation on paper is old when it is news, so dates only reorder the last few.

On real devices that still missed 9 of 350. The list kept 24 entries, and dropped the oldest of the fullest subtree. With 25 regions, the second revocation in one region pushed out the first at once. It now keeps 256, and steps down only into a subtree that has more than its share.

Peeling alone decoded 25 revocations from the 44 cells 83 times in 100. More cells do not fit in the 2.5 KB of an idle meeting. Taking pairs and triples of cells together when peeling stalls makes it 97.

## Many at once, and floods

| when | the rule | round trips, in virtual time |
| --- | --- | --- |
| 25 differ | From ten on, the follower puts the first questions off, so that no sketch shares the link with them. The first two messages are short, so that one is committed while the next crosses | 2.0 to 2.2, now 1.9 to 2.1 |
| 200 differ, on one side | That side decodes the announced sketch on the guess that they are its latest | 4.8 to 5.6, now 4.3 to 4.9 |
| 200, half on each | nothing helps yet: neither can guess how many are its own | 5.9 to 6.2 |
| a subkey of an own team, in a backlog | Its team's marks are asked about together with the rosters, not after them | 10.4 to 14.8, now 5.4 to 10.5 |

What is left for 25 is a round trip until the peer is known to be no recording, half a one to cross, 14 ms of airtime and the commit.
[Real devices](../results/third-design.md) miss all three targets in their slowest meeting: 2.3 round trips for 25, 6.8 for 200 on both sides, and 18 for a subkey of the two busiest teams.
There the own teams have a hundred other marks to send, and may have only half of the link.

Once [the flood search](flood-search.md) drew up to 100 thieves, it kept a revocation out for 67 round trips, in seven different ways. All lay in the search down the tree, where an honest mark shares a span, a lookahead or the link with junk.
Four new rules mended four of them, and the search still reached 16.8.

So we avoid that search. The carrier already has a list of its latest revocations in which no subtree can push out another's. A side that cannot decode the peer's sketch names those keys (`Revoked`, up to 2 KB), and the peer asks for the ones that it trusts.
Pushing them whole would cost 18 KB in every meeting beside a flood. The 14 cases that had been found now take 0.8 to 4.1 round trips, and none of the four rules was needed.

The search remains for a revocation that has left the list. That takes about ten later ones in its region once the list is full, or five thieves there.

That pause cost honest facts beside floods up to 0.5 s. It let us cut the head start of marks from 8 KB to 2, and the answers to probes from half of the link to a quarter, which won more than that back.

## IX or XX

XX would also hide the dialer's key from a thief who only listens. We built it (`eb5c08f`). On a simulated link of 1,000 kbit/s and 50 ms, with no time for the processor, in round trips, the worst of four, as the carrier dials / listens:

| | IX with the echo | XX |
| --- | --- | --- |
| the latest revocation | 0.80 / 0.75 | 0.77 / 0.75 |
| 24 revocations | 1.89 / 1.97 | 1.91 / 2.44 |
| 200 revocations | 5.94 / 6.82 | 6.88 / 7.99 |
| nothing to exchange | 1.65 | 2.67 |
| 100 facts each way | 8.43 / 8.57 | 9.45 / 9.60 |

We had expected half a round trip. It is a whole one, since the listener leads, and learns who dials that much later. A thief who can dial learns any device's key under either. So IX stays.

## What it costs

Each announcement is 894 bytes. A meeting with nothing to exchange grew from 1.6 to 2.5 KB, and shrank from 2.8 round trips to 2.2, since the listener now opens with a fingerprint of everything.
A device that takes part in 180 meetings a day spends 320 KB on announcements, in both directions together.

A recording of an announcement can be replayed. That can store valid revocations of trusted keys, and nothing else.

## Very slow links

At 1,200 baud the opening alone takes longer than the 10 s that a stranger had.

| option | why, or why not |
| --- | --- |
| longer waits for everyone | a silent peer would keep its place for minutes on any link |
| every byte buys time | talk could hold a meeting open for ever |
| **the opening measures the link** | |

A stranger's bytes buy 25 ms each, up to two minutes. If its opening took *n* seconds, up to 16, the meeting's waits are *n* times as long. A peer that dribbles on purpose gains that much, and still loses its place to any newcomer.
At 1,200 baud a revocation is now in force after 15 to 19 s, and 500 facts follow with the link never idle (`meetings/converging/slow_links.rs`).
A device that must first ask for the members' secret waits behind its peer's announcement, so that peer allows for its own bytes at the rate of the knock.
