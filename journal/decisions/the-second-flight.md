# Why a fleet's meetings take a second flight

Beside a spreading flood an announcement now carries ten revocations in place of four, and a device that has not seen the flood is pushed all the tallied keys. That is a real trade-off, and [it can slow a meeting with release 0.2.0](#what-it-costs). The other side of it, the whole sketch, is still in the product: a device sends that in all other cases. [A later change](solving-the-short-sketch.md) ended that: a device now always sends the short sketch beside a flood.

## The problem

A run of 40,000 real devices (dfa01dd8) missed the limit of 2 round trips for the slowest 1% of carried revocations. Hosts that were neither slowed nor full still gave about 4.

We rebuilt from the histories' `learnt` entries which of the 41 revocations each side held at link-up, and in what order they had come. A model of the announcement then says whether a second flight was needed. It agrees with the recorded phases in 98.3% of meetings.

Unless a line says otherwise, the figures are for 33,611 meetings that carried a revocation: on the standard link, between whole, upgraded devices, on hosts with under 10% of their time stolen and under 80% busy.
That leaves out 4,082 with a partial device, and 3,219 whose rebuilt difference is not the recorded one. Nearly all of the latter are between machines, and the cause was not traced. With both, the median and the slowest 1% are the same within 0.03.

## What was measured

| the last revocation came in | meetings | median | slowest 1% | over 2 | share of all over 2 |
| --- | --- | --- | --- | --- | --- |
| the first flight | 48% | 0.92 | 1.88 | 0.9% | 1% |
| the second | 50% | 2.13 | 3.84 | 71.5% | 93.5% |
| a later one (it arrived after 2.6) | 2% | 3.73 | 9.09 | 100% | 5%, but 63% of the slowest 1% |
| any | | 1.85 | 4.06 | 38.1% | |

**An ordinary second flight is already a miss.** It arrives after 1.83 at the median, and the taker then needs 0.26 more: 0.11 for the fastest tenth, and 0.81 for the slowest.

| why | meetings | over 2 | share of all over 2 |
| --- | --- | --- | --- |
| The taker lacked more than the announcement's places: five, or four beside a flood | 21% | 78% | 42% |
| It lacked no more than that, but a place went to one that it had | 20% | 60% | 32% |
| It lacked the guardians' revocation, which had no place | 5% | 90% | 13% |
| That one had a place, and in most of these others had none. It takes the room of two | 5% | 70% | 10% |
| By the model, all were announced | 48% | 2% | 3% |

- **Age.** A key that had a place had reached its giver 45 s of the run before, at the median, and one without 78 s.
- **News on both sides hardly matters:** 4% of the meetings, and 6% of those over 2.
- **Nor does the amount of junk.** Second flights take 2.13 where 1 to 50 junk facts crossed, and 2.06 where over 200 did. Meetings that differed in junk are 67% of all and 87% of those over 2, and their takers lack more keys.
- **The guardians' revocation is not slow by itself.** Alone and in the first place it took 0.98 (60 meetings).
- **A third flight is mostly a device's first meeting with the flood.** In 447 of 693, the giver had been in a meeting that moved junk and the taker had not. Such pairs went on from a second flight to a third in 23%, and two flooded devices in 1.9%. Those other 236 were not traced.

The cause of the last is read from `opening/tally.rs`, and reproduced below. A taker that has seen no flood sends no [filter](filter-of-the-tally.md), and the giver's junk spoils the sketch. The giver then pushes as many of its latest as it counts more, and those are often the wrong ones.

## The least possible time

| the side that lacks more lacks over | 1 | 4 | 5 | 10 | 12 | 15 | 20 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| share of the meetings | 73% | 30% | 22% | 6.0% | 3.5% | 1.8% | 0.7% |

The rest of this section is arithmetic. The announcement's 860 bytes hold 12 revocations at most, even for a sender that knows which. Without a leak, the rest wait for the proof of liveness, and arrive after 1.55 plus 0.012 for each.

- **The link alone allows 2.0.** The slowest 1% begins at 18 keys, which take about 1.8.
- **These devices on these hosts cannot meet it with any such opening.** That leaves 10 ms, which is one flush of a phone's flash. With the measured work, a quarter of second flights would miss even if they arrived at 1.55. A quarter of 3.5%, and the 0.9% of first flights that miss, make 1.8%.

So the limit needs both fewer second flights and less time after the last one. Much of that time is waiting for a core, on machines with 320 devices each.

## The design

It adds no message, and no byte to the opening.

1. **The short sketch.** Beside a flood, six more revocations take the room of all but three or four of the sketch's 44 cells (`opening/short_sketch.rs`). They are the latest to arrive of the tallied keys. To 0.2.0 it is a sketch that fails to decode.
2. **Beside a flood, a peer that has no filter and counts fewer is pushed all the tallied keys**, up to 32. As many as it counts fewer go first, in a message of their own. A partial device gets only those, since it may never see the flood.

The first rule needed four more to be safe.

- **A device shortens its sketch only if its last admitted peer sent a tally, and had other revocations.** That is one bit in memory, and it is off after a start. So a device among peers of 0.2.0 never does, and a flood that has settled costs no sketch, although it counts as a flood for about a day.
- **The ten are one packed sequence, and one commit.** A device that cannot read its store keeps them as one record. [Early reading](reading-early.md) leaves the first four for the tag if more than one of them is news, and takes them when the meeting ends if the tag has not come. On a link that goes silent, that is up to 10 s later. A taker that lacks just one of the four and also some of the six makes two commits.
- **A short sketch is given a guess:** that the peer lacks what its filter lacks.
- **A taker whose shortfall in revocation markers equals its shortfall by the tallies sends no second sketch.** The floods are then probably equal.

## What each rule gains

Round trips in virtual time, the worse direction (the ignored test `short_sketches::table`). The carrier has 300 junk revocations. "3; 5" means that the taker lacks three, and that five which it has reached the carrier after those.

| the taker lacks; later ones | a taker with other junk: before; rule 1 | a calm taker: before; rule 1 alone; rule 2 alone; both |
| --- | --- | --- |
| 1; 0 | 0.73; 0.73 | 0.73; 0.73; 0.73; 0.73 |
| 4; 0 | 0.73; **0.82** | 0.73; **0.82**; 0.73; **0.82** |
| 10; 0 | 1.73; 0.82 | 1.69; 1.63; 1.70; 1.66 |
| 12; 0 | 1.81; 1.64 | 1.71; 1.65; 1.73; 1.66 |
| 3; 5 | 1.66; 0.82 | 3.04; 0.82; 1.97; 0.82 |
| 3; 12 | 1.66; 1.65 | 3.04; 3.04; 1.97; 1.91 |
| 12; 12 | 1.85; 1.76 | 3.15; 3.20; 1.98; 1.98 |
| 25; 6 | 2.01; 1.86 | 4.31; 4.25; 1.98; 1.98 |
| 200; 6 | 6.42; 6.34 | 10.1; 10.1; 10.1; 10.1 |

Rule 2 does nothing for a taker with a filter. In the calm taker's "10; 0" one of the ten misses the first flight, probably because an older revocation from a quieter team takes a place. With a smaller history all ten take 0.82.

| without | then |
| --- | --- |
| the wait for the tag | Ten revocations cost the store 6 syncs in place of 4 |
| the guess from the filter | With equal junk, "25; 6" takes 9.1 KB in place of 6.4. An earlier form of the guess stopped at 44 keys, and "200; 6" then took 5.5 in place of 3.9 |
| the rule on the second sketch | With equal junk, "25; 6" takes 1.97 and 9.6 KB, in place of 1.86 and 6.4 |
| the two messages of rule 2 | "12; 0" took 1.96 in the prototype, in place of 1.73 |

On real processes, with 30,000 facts and 30 meetings a run, alternately. The machine's load was 60 to 90 on 32 cores, so only the medians say much.

| row of `meetsync-lab bench meetings` | before: median (worst) of each run | after |
| --- | --- | --- |
| `keys-10-thieves`: 5 to 10 keys | 1.89 (2.26), 1.83 (2.19) | **1.12** (2.47), **1.25** (2.17) |
| the same on a phone's flash | 2.31 (9.25) | **1.19** (2.23) |
| `thieves`: 1 key | 0.93 (1.23), 1.07 (1.92), 0.93 (1.29) | 0.96 (1.53), 0.94 (4.95), 0.97 (3.10) |
| the same with stores in memory, both programs at once | 0.76 (1.04), 0.87 (1.26), 0.95 (1.56) | 0.80 (1.11), 0.88 (1.79), 0.91 (1.20) |
| `keys-25-thieves` | 2.55 (3.57), 2.41 (3.21) | 2.33 (2.82), 2.35 (3.60) |
| `keys-200-thieves`, 12 meetings | 4.93 (16.0) | 4.85 (6.83) |

The worst meetings of `thieves` on the shared disk were slower in all three runs. That did not recur in memory, and was not traced.

**Estimated** on the histories of the 40,000, for a device that always shortens its sketch beside a flood. A meeting that moves to the first flight arrives 0.82 after its giver spoke, and keeps the work that it really had afterwards. That is pessimistic, since real first flights had less. 

| | need a later flight | median | slowest 1% | over 2 |
| --- | --- | --- | --- | --- |
| before | 52% | 1.85 | 4.06 | 38% |
| the first rule alone | 15% | 1.07 | 3.62 | 15% |
| the second alone | 52% | 1.85 | 3.74 | 38% |
| **both** | **15%** | **1.07** | **3.36** | **15%** |
| if every revocation came in the first flight | 0.5% | 1.05 | 2.75 | 3.9% |

**So it removes at most three fifths of the misses, and does not meet the limit.** The product gains less, since a carrier whose last peer was equal, or ran 0.2.0, sends the whole sketch. No fleet has been run with it.

## What it costs

**Two to four keys beside a flood take 0.09 longer,** which is the airtime of the six further ones.

**With equal junk, a short sketch is slower for three or more revocations that no tally counts:** those dated before the 32nd newest, and those in a crowd. Round trips, and KB of the whole meeting:

| the taker lacks; later ones | whole sketches | the carrier's is short | both are short |
| --- | --- | --- | --- |
| nothing | 2.5 KB | 2.5 KB | 2.5 KB |
| 1 old, or in a crowd; 12 | 1.64; 3.0 | 1.64; 3.0 | 1.64; 3.0 |
| 3 old, or in a crowd; 12 | 1.66; 3.3 | 1.70; **6.5** | **2.41; 7.4** |
| 12 old, or in a crowd; 12 | 1.76; 3.7 | 1.85; **7.1** | **2.51; 8.5** |
| 25; 0 | 1.86; 6.1 | 1.79; 6.0 | 1.79; 6.0 |
| 25; 6 | 1.90; 6.4 | 1.86; 6.4 | 1.86; 6.4 |
| 200; 0 | 4.12; 23.2 | 4.07; 23.1 | 4.07; 23.1 |
| 200; 6 | 4.17; 23.3 | 4.13; 23.2 | 4.13; 23.2 |

Those figures rest on the second sketch, which needs a large crowd. With 100 junk keys in place of 300, the twelve took 3.37.
A thief can keep all sketches short by revoking one key between each device's meetings. Spoiling a whole sketch takes it about 25.

**In a mixed fleet, a carrier that runs 0.2.0 can meet a short sketch, and that misses the aim that no revocation is slower with such a peer.** It happens when the taker's last peer was of this release. The carrier's five announced revocations and its next eight cross as before, but any others wait for names.
With a build that always shortens its sketch, and a real listener of 0.2.0, 25 keys with no differing junk took 4.23 at the median, against 2.59 between two of 0.2.0 (20 meetings). Beside live thieves, where no sketch decodes, they took 5.97 against 5.63, which is within the noise.
A pair that meets only each other never has a short sketch. With 25 keys beside thieves the product then took 6.05, 5.92 and 5.75 as the dialer and 5.40 as the listener, against 5.63, 5.33 and 5.77 between two of 0.2.0. Only the runs with 5.75 and 5.77 were made at the same time. With 5 to 10 keys it took 2.94 and 3.19, against 5.04.
The six further revocations also count as sent to such a peer. They follow with the repeats of the announced ones.

## What was tried to break it

| attack | what happens |
| --- | --- |
| A thief chooses junk whose revocation markers cancel an honest one in the first four cells | About 180 keys do it, and the sketches then look equal. Only digests lead to an agreement, so the meeting still finds the revocation (a test does this). A confirmed guess only decides what is pushed, whether the first questions wait, and whether an account of revoked keys goes ahead of the search. By chance a wrong guess needs 64 bits to cancel, with 3 cells as with 44 |
| A thief makes a whole sketch begin with a short one's two-byte prefix | It counts as short only beside a filter, and a device with a filter then sends a real short one. That is no worse than a jammed sketch |
| An outsider replays or measures an opening | The size is the same. Only an admitted, live peer changes the bit |
| The link is cut after the first flight, on a full disk or with an unreadable store | All ten are kept, also across a restart |
| A member sends a false length | The field counts as a whole sketch |

## Options that were not built

We first assumed that the listener could choose its form by the dialer's announcement. It cannot: both announce at link-up, and waiting would cost every meeting half a round trip.
A further frame of a fixed size, sent once the peer's filter is known, would keep the sketch. But on a shared link it arrives no sooner than the second flight, and it either doubles an idle meeting or [tells an outsider something](../rejected/dated-first-flight.md).

| other options | later flight; over 2 | why not |
| --- | --- | --- |
| places by arrival, with no reordering by date | 42%; 33% | [Small fleets showed the opposite](announcements.md#which-ones-to-announce), and the order within one commit is not recorded. The design uses both orders |
| a filter in calm announcements too | 53%; 39% | It gains what the second rule does, but costs every calm fleet its fifth place |
| ten places in calm announcements too | 14%; 14% | A calm pair needs the sketch, and so does 0.2.0 |
| ten erasure-coded sums over the tallied keys | 7%; 9% | The best next step, since any ten would do. But it needs a code and a list of names, 0.2.0 reads none, and too many unknown keys make all ten useless |
