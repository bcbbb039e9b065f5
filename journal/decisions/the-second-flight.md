# Why a fleet's meetings take a second flight

**Nothing here is in the product.** [The patch](the-second-flight.patch) is a prototype that has run only in virtual time. Nobody else has attacked it. It was made and tested on 6238710f. Its one hunk in `meeting/mod.rs` must now be applied by hand, in `meeting/opening/announcements.rs`.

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

1. **Beside a flood, six more revocations take the room of 40 of the sketch's 44 cells.** Junk spoils that sketch in most such meetings anyway. They are the latest to arrive of the tallied keys, which are read for the filter already. A filter in the announcement says that the cells have this form. The first four cells stay, so two equal sides still see that they are equal, and an exact guess is still confirmed. To 0.2.0 it is a sketch that fails to decode.
2. **Beside a flood, a peer that has no filter and counts fewer is pushed all the tallied keys**, up to 32, in place of as many as it counts fewer. A device needs that about once for each flood.

Measured in virtual time, the worse direction, with 300 junk revocations at the giver (the patch's ignored test `second_flight`):

| the taker lacks; it has so many later ones | a flooded taker: today; with the patch | a calm taker: today; with the patch |
| --- | --- | --- |
| 4; 0 | 0.73; 0.73 | 0.73; 0.73 |
| 5; 0 | 1.63; 0.82 | 1.63; 0.82 |
| 10; 0 | 1.73; 0.82 | 1.69; 0.82 |
| 12; 0 | 1.81; 1.65 | 1.71; **1.96** |
| 3; 5 | 1.66; 0.82 | 3.12; 0.82 |
| 3; 12 | 1.66; 1.66 | 3.12; 1.90 |

The last cell's gain and the one loss are the second rule's, and all else is the first's.

**Estimated** on the same histories. A meeting that moves to the first flight arrives 0.82 after its giver spoke, and keeps the work that it really had afterwards. That is pessimistic, since real first flights had less. The second rule's loss is left out.

| | need a later flight | median | slowest 1% | over 2 |
| --- | --- | --- | --- | --- |
| today | 52% | 1.85 | 4.06 | 38% |
| the first rule alone | 15% | 1.07 | 3.62 | 15% |
| the second alone | 52% | 1.85 | 3.74 | 38% |
| **both** | **15%** | **1.07** | **3.36** | **15%** |
| if every revocation came in the first flight | 0.5% | 1.05 | 2.75 | 3.9% |

**So it removes three fifths of the misses, and does not meet the limit.**

| other options | later flight; over 2 | why not |
| --- | --- | --- |
| places by arrival, with no reordering by date | 42%; 33% | [Small fleets showed the opposite](announcements.md#which-ones-to-announce), and the order within one commit is not recorded. The design uses both orders |
| a filter in calm announcements too | 53%; 39% | It gains what the second rule does, but costs every calm fleet its fifth place |
| ten places in calm announcements too | 14%; 14% | A calm pair needs the sketch, and so does 0.2.0 |
| ten erasure-coded sums over the tallied keys | 7%; 9% | The best next step, since any ten would do. But it needs a code and a list of names, 0.2.0 reads none, and too many unknown keys make all ten useless |

## Before it lands

With the patch, `revocations_cross` passes in the suites `thieves` (148 tests) and `meetings` (135 of 136). The one that fails is the mark of [bug 9400](../bugs/bug-9400-a-second-sketch-shares-the-link-with-a-push.md), whose 2.01 becomes 1.97, still above that test's 1.95. No other test, simulator seed, lint or real process was run.

These faults of the prototype are read from the code:

- It counts the six as sent even to a peer of 0.2.0, which cannot read them, so that peer may get them later than today. Add them to `Announced::keys` only if the peer's announcement has a tally.
- A device whose store cannot be read keeps only `latest`. It must keep the six too, in `Meeting::hear` and `revocations_only/unreadable.rs`.
- The six are read after the tag, and so in a second commit. On flash that may cost a flush, which the estimate leaves out.
- `docs/protocol.md` needs the new form. Devices of the builds since the filter would misread it, so it must land before the filter is released, or get a tag of its own.

| attack | what should happen |
| --- | --- |
| A thief revokes ten new keys, so that all devices drop their sketches | The filter still covers the tallied keys. **This is the main cost:** two sides with nearly the same junk could decode before, and now need names for a key that is old, in a crowd, or came with its revocation. An inexact guess at a burst fails too. Measure it, and the bytes of such meetings |
| A thief enrolls keys early and revokes them slowly | It takes the six places, which have no shares by subtree. The first four keep theirs, so the meeting is as today, but without the sketch |
| An outsider replays an opening | The size is the same. It can cause ten checks of signatures in place of five, for keys that are trusted. Check that `Meeting::hear` tells it nothing new by failing |
| A member sends a false length, or junk in the cells | A length beyond the cells means no further revocations. The rest is unpacked and verified like `latest` |
| A member always claims a low tally and no filter | It draws 32 revocations, 2.3 KB, as a tally of zero does today |
| A partial device never takes the junk, and counts fewer for good | It may be pushed up to 32 in every meeting, in place of the difference. Count that on the fleet's scenario |
| Four cells confirm a wrong guess | Each has 24 bits of check. Whatever is missed must still be found by reconciliation, so check what relies on `has_all_lacked` |
