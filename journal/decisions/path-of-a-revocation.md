# Where a carried revocation's time goes

## The problem

The slowest 1% of 1 to 4 keys took 1.00 round trips, and 1.35 on flash. 25 keys took 2.70, where virtual time gives 1.86. We put a timestamp at every step of both devices, on the standard link.
The machine had a load of 80 to 160 on 22 cores, so the runs had real-time priority, and most had 100,000 facts in memory with a flush of 1 or 10 ms. **They show the steps, and no slowest 1%.**

## 1 to 4 keys

| step | ms |
| --- | --- |
| until the last announced revocation has come: to a dialer; to a listener | 34; 36 to 38 |
| unpacking, and starting the worker | 0.4 |
| signatures and lookups | 0.3 to 0.7 |
| staging | 0.3 to 0.9 |
| two new seals, a rename, and four threads | 0.5 |
| one round of five syncs | 0.6 on the idle disk, and 10 on flash |
| spoiling and closing the old seal | 0.2 |
| publishing, and the feed's answer | 0.3 |

So the floor with the frozen opening is 0.76 for a listener, and the work adds 0.06. On flash the median was 0.92 and the slowest of 60 was 0.99. Release 0.2.0 gave 0.92 and 0.95 to 0.98, in turns.
The tail of the full benchmark is therefore no work of the device. It has two causes, and both show in traces at normal priority:

- **Changes of thread.** The worker starts, four helpers start, a barrier releases them, they are joined, and the feed wakes. On busy cores each costs up to a tick of 4 ms. A helper that is a millisecond late also misses the flash's flush.
- **The disk outside the syncs.** Of 491 commits on the real disk, the slowest 1% took 37 ms to make and rename the seals, and 3.4 ms between the last sync and publishing.
  The latter closed the old seal, which frees its block, and on this file system waits for a discard. **That file is now closed after publishing.** On busy cores that step fell from 3.9 ms to 0.04 at the median.
  The whole gained less: a median of 1.04 in place of 1.06, in two turns of 40 meetings each at a load of 115 to 200. The slowest were 1.59 and 1.69, against 1.52 and 1.43, so no gain in the tail is shown.

| not built | why |
| --- | --- |
| threads that wait for the next commit | They would save two changes of thread. The jobs borrow from the commit, so a pool needs `unsafe` or owned jobs throughout the home and the seals |
| commit the first packet's revocations at once | 4 ms for 1 or 2 keys, and nothing for 4, which are the slowest 1% |
| in force before the seal's name is durable | It would take three of the five syncs off the path, and widen limit C |

## 25 keys

| step | ms |
| --- | --- |
| until the carrier knows that its peer is live | 56.5 to 58.3 |
| the comparison and packing | 0.9 |
| crossing, and 1.4 KB of airtime | 38.5 |
| unpacking, signatures, staging and seals for 20 keys | 0.6, 1.5, 3.1, 0.9 |
| the syncs, and the feed | 2.4 |

That is 2.08, of which 1.92 is the link. **The target of 1.5 needs a flight before the proof of liveness, and [none is without a leak](../rejected/dated-first-flight.md).**

The 20 keys came in three messages, and so in three commits in series, each of which waited for both rounds of the one before. A burst of up to 32 now goes in one message, unless the link is slow.

| median; slowest of 20 to 40 | three messages | one |
| --- | --- | --- |
| a flush of 1 ms | 2.08; 2.15 | 2.09; 2.14 |
| a flush of 10 ms | 2.50; 2.57 | 2.23; 2.32 |

A side that had news from its peer's announcement also held back its reply until that commit had ended. It now replies once those revocations are in force, which is a round of syncs sooner: by the traces 2 to 7 ms on flash. That was not timed.

A burst whose admins cut off over 44 marks more than it adds was left to the names. It is guessed again, as far as restoring those marks costs a few times the burst. 20 devices and 7 admins take 2.3 or less, in place of 4.23.

## 200 keys

With 3 million facts on the real disk, 38 meetings of one pair took 4.2 to 4.5, with no trend as revoked keys piled up. Three took 5.6 to 8.4, and the slowest had single rounds of syncs of 37 to 85 ms.
Between meetings a device's CPU went to merges (59% of all samples) and to choosing the orphans' offer (7%). The full benchmark has eight pairs on one disk, so its slowest 1% is probably another pair's merge. That was not shown.

| of the median, 4.34 | round trips |
| --- | --- |
| liveness, crossing and airtime | 3.88 |
| the guess, before the first byte | 0.12 |
| the taker's own eight latest, and acknowledgements | 0.14 |
| the last commits | 0.2 |

The first row alone is above the target of 3.8. Staging takes 0.15 to 0.2 ms for each key, and over half of that is the seeks with which `View::mark` looks for what lies below the key.
