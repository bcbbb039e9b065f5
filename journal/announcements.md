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

The frame holds the four latest revocations of admins and devices, and a sketch of 44 cells. "Latest" is shared down the tree (`store/recent.rs`), so a thief's junk pushes out only its own.

A listener may not send more until it knows that the call is no recording. The dialer's **echo** of the listener's nonce shows that half a round trip before the handshake can.
Echoing only once the whole announcement had come left 24 revocations at 2.06 round trips. Echoing as soon as the nonce has come makes it 1.97.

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

200 revocations miss their target of 5. They are 2.3 round trips of airtime, and begin only after a question, a sketch and a request.

## What it costs

Each announcement is 824 bytes. A meeting with nothing to exchange grew from 1.6 to 2.3 KB, and shrank from 2.8 round trips to 1.65, since the listener now opens with a fingerprint of everything.
A device that takes part in 180 meetings a day spends 300 KB on announcements, in both directions together.

A recording of an announcement can be replayed. That can store valid revocations of trusted keys, and nothing else.

## Very slow links

At 1,200 baud the opening alone takes longer than the 10 s that a stranger had.

| option | why, or why not |
| --- | --- |
| longer waits for everyone | a silent peer would keep its place for minutes on any link |
| every byte buys time | talk could hold a meeting open for ever |
| **the opening measures the link** | |

A stranger's bytes buy 25 ms each, up to two minutes. If its opening took *n* seconds, up to 16, the meeting's waits are *n* times as long. A peer that dribbles on purpose gains that much, and still loses its place to any newcomer.
At 1,200 baud a revocation is now in force after 15 to 19 s, and 500 facts follow with the link never idle (`meetings/slow_links.rs`).
A device that must first ask for the members' secret gets it at that speed, but its first meeting is then cut.
