# A longer first flight, and what it tells an outsider

## The problem

An announcement has room for five revocations. The sixth waits until its carrier knows that the peer is live, one round trip after link-up. So 8 keys take a round trip more than 5, and the link idles from 0.32 to 1.05.
The targets were 1.5 round trips for 25 keys and 3.8 for 200. Nothing that waits for that proof can reach the first: 1.05, half a round trip to cross and 0.23 of airtime make 1.8.

## The options

| | round trips for 25 keys | why, or why not |
| --- | --- | --- |
| wait for the proof, as before | 1.8 | Leaks nothing. **The default** |
| a blind flight at link-up | 1.23, in an earlier prototype on real devices | A peer of 0.2.0 hangs up on it, and a listener cannot know its caller's release. It must guess what is news, and so wastes bytes in most meetings. Even a passive outsider sees how much news a device has |
| a flag in the announcement's spare bytes, and a flight by its sketch | 1.65, by arithmetic | Both openings share the link, so the announcement is whole only after 0.82 |
| the count among the bytes that are [read before the tag](reading-early.md) | about 1.45, by arithmetic | The frozen message begins with the revocations. An outsider could also flip the count's bits |
| **the count hidden in the nonce** | 1.35 | The nonce is the first thing to arrive, and looks random to 0.2.0. **Built, as the setting `long_first_flight`** |
| the same, always sent at a fixed size | 1.35 | Leaks nothing, but more than doubles an idle meeting: 2.9 KB more for 25 keys |

The nonce keeps 88 random bits, and the other 40 are a keyed hash of those and the count. A peer tries the 512 counts below its own. A nonce of 0.2.0 matches by chance once in two billion meetings, and that meeting is then cut.
The flight holds up to 48 revocations, which fill the standard link until the ordinary reply takes over.

## What it tells an outsider

Any listener gives an outsider a fresh opening, and any dialer a fresh call. If one is replayed to a device with the setting, the answer is 72 bytes longer for each revocation by which the device is ahead, from the sixth to about the fiftieth.
That tells a device that lags from the others, and links two sightings between two of its meetings. It needs no member in reach. A test shows it (`revocations_cross/long_first_flight.rs`). A replay of 1.1 KB can also draw 4.9 KB in place of 1.3.

We looked for a form that could be on by default, on paper:

| idea | why not |
| --- | --- |
| one fixed size, sent only if the peer lacks many | Recordings with different counts still find the device's count by bisection |
| counts in steps of sixteen | Devices that lag still stand out |
| a time in the hash, so that a recording expires | A device whose clock is slow accepts old recordings, and that mark lasts for months |
| no more flights after one that no live peer followed | The outsider could then mark a device, and recognise it later |

## The decision

It is off by default. It gains 25 ms, only for a burst, in meetings that last 500 ms or more. That does not pay for the promise that outsiders cannot tell relief workers' phones apart. An independent check of the design agreed.
**So with the default settings, the targets for 25 and 200 keys are missed.** Without the setting it changes no byte of a meeting.

## What it gains and costs

In virtual time, with no time for work and 12 revocations in each frame, the worse of the two directions. The weak link has 250 kbit/s and 120 ms.

| news on each side | standard link: off; on | weak link: off; on | bytes of the meeting: off; on |
| --- | --- | --- | --- |
| 1 and 0 | 0.73; 0.73 | 0.89; 0.89 | 2,984; 2,984 |
| 8 and 0 | 1.72; 1.12 | 1.86; 1.20 | 3,798; 4,029 |
| 25 and 0 | 1.86; 1.35 | 2.09; 1.59 | 4,662; 6,102 |
| 200 and 0 | 3.89; 3.49 | 5.49; 5.17 | 17,736; 21,136 |
| 500 and 0 | 7.79; 6.95 | 12.2; 11.6 | 41,986; 43,812 |
| 200 and 20 | 5.15; 4.85 | 6.92; 6.76 | 19,572; 23,579 |
| 100 and 100 | 4.74; 4.74 | 6.57; 6.57 | 19,637; 19,637 |

[On real devices](bursts.md#what-it-gains) it gains as much, and still misses both targets narrowly: 25 keys take 1.55 at the median, and 200 take 3.8.

- If the burst's admins cut off as many marks as it adds, the carrier's count is not the higher one, and it sends no flight. That is the likely cause of the slowest meetings with 25 keys.
- The flight is not acknowledged, so its revocations are repeated behind the others, as the announced ones are. Those are the further bytes.
- Equal counts invite nothing, so news on both sides gains nothing.
- A key that was enrolled among the revocations is left out, so an ordinary flood does not ride in the flight. A thief who enrolls its keys first can fill it, and delay the handshake by half a round trip.
- After an opening of 400 ms or more, none is sent.
