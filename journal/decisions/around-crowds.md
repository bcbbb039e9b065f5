# Announcing around the crowds

## The problem

A thief who enrolls keys and revokes them slowed honest revocations in two ways. Its junk took places in the announcement, and thirty thieves took all five.
And its junk is in the announced count and sketch, so neither decoding nor [guessing](many-revocations.md) worked. Beside 30 thieves one key took over 5 round trips where it takes 0.8 alone, and 200 keys took 10 or more. That was [bug 1751](../bugs/bug-1751-a-live-flood-slows-revocations.md).

## The options

| | why, or why not |
| --- | --- |
| Leave every team with over 44 marks out of the places, the count and the sketch | A prototype reached 0.95 for one key, 3.1 for 25 and 5.0 for 200. But the sketch fails wholly if the two sides disagree on one crowd, and 18 crowds cannot be named. A peer of 0.2.0 misreads the count and the sketch, and 200 keys then took 11.6 in place of 9.6. A count of marks also cannot tell a coordinator who invents teams from an honest region after a burst |
| Send a second sketch, or a filter of the latest keys, before anything else | It costs a flight: 2.7 round trips for 25 keys, by arithmetic. Not built |
| Push all that came after the keys that the peer has announced | Two devices get a burst in different orders, so half of the last burst would be pushed again in every meeting. Not built |
| **Rank by weight, and add a tally in the padding** | The count and the sketch stay as they were, so an earlier release reads what it did. A wrong tally costs a few bytes or falls back on the earlier ways, where a wrong sketch shows nothing |

## The ranks

The store keeps the last 768 to 960 revocations of roots, admins and devices (`store/lookups/crowds.rs`), at the end of the manifest: up to about 30 KB. A store of an earlier release begins with an empty list, unless its index is rebuilt. Its places then go by recency and the shares, and its tally counts none.

- A subtree's **load** is the number of its revocations in a row, with at most 4 MB of log between one and the next. So a team that gathers hundreds over the years is no crowd. A child adds at most 4 to its parent's load, so a flooded team does not make a crowd of its region. A region's load counts a quarter.
- A revocation's **weight** is the greatest load above it. Its **rank** is the number of later ones that weigh at most four times as much. There is no threshold to stay under: a thief competes as an equal only while it is as light as the honest key.
- A key that came together with its revocation is **new**. Its revocation is useless in an announcement unless the peer has the enrollment. New keys are weighed apart, their loads are squared, and a crowd of them never pushes back a known key. This is what sets a coordinator's small teams apart from an honest region.
- Eviction goes by rank too. It spares each crowd's latest entry, and entries remember their weights. Otherwise 100 thieves would have four entries each, and look light again.

The earlier shares still apply afterwards: two places for a team, and three for a region. The ranks are worked out once after each change, when a meeting first asks.

## The tally

Seven bytes of the padding say: "I hold *n* revocations of known keys outside crowds, and *m* within them, that are dated *D* or later." *D* is the date of the 32nd newest of the former. Dates make the count the same on two devices that got the same revocations in different orders.
A peer that counts more pushes as many of its latest arrivals. It works out the rest of its reply only when those have left, and the side that is behind holds back its names. Nothing is agreed or skipped because of a tally.

## What each gains

Round trips in virtual time, with no time for work, the worse of the two directions (`revocations_cross/around_crowds.rs`, the ignored test `table`). Every third thief is a coordinator who invents a team for each key. The junk reaches the carrier after the honest revocations.
"Before" is the same build with the ranks and the tally switched off. **The columns for 1 and 4 keys are the ranks' gain wherever they show 0.73, and all else is the tally's.** "Never" is over 30.

| junk | thieves | keys of each that both sides hold; that each side alone holds | 1 key, before → now | 4 | 25 | 200 | 200 of one team |
| --- | --- | --- | --- | --- | --- | --- | --- |
| new keys | 1 | 0; 100 | 0.73 → 0.73 | 3.21 → 0.73 | 3.48 → 1.86 | 5.91 → 3.87 | 9.88 → 3.90 |
| new keys | 1 | 300; 100 | 0.73 → 0.73 | 2.35 → 0.73 | 2.67 → 1.93 | 7.37 → 3.96 | 7.51 → 3.98 |
| new keys | 1 | 300; 600 | 0.73 → 0.73 | 2.35 → 0.73 | 2.67 → 1.93 | 8.23 → 3.96 | 8.45 → 3.98 |
| new keys | 8 | 50; 30 | 3.78 → 0.73 | 3.82 → 0.73 | 4.05 → 1.87 | 18.05 → 3.87 | never → 3.92 |
| new keys | 30 | 40; 10 | 3.78 → 0.73 | 3.82 → 0.73 | 4.09 → 1.87 | never → 3.87 | never → 3.92 |
| new keys | 30 | 40; 1 | 3.94 → 0.73 | 3.98 → 0.73 | 4.20 → 1.87 | 6.30 → 3.87 | 6.49 → 3.92 |
| new keys | 30 | 0; 1 | 3.02 → 1.66 | 3.07 → 1.78 | 3.34 → 1.94 | 5.79 → 3.91 | 5.79 → 3.91 |
| new keys | 100 | 20; 3 | 13.01 → 0.73 | never → 0.73 | never → 1.87 | never → 3.87 | never → 3.92 |
| enrolled long before | 1 | 0; 100 | 0.73 → 0.73 | 3.40 → 1.64 | 3.73 → 1.88 | 6.97 → 3.89 | 10.61 → 3.91 |
| enrolled long before | 1 | 300; 100 | 0.73 → 0.73 | 2.38 → 1.64 | 3.02 → 1.96 | 8.66 → 3.97 | 9.58 → 3.98 |
| enrolled long before | 1 | 300; 600 | 0.73 → 0.73 | 2.38 → 1.64 | 3.02 → 1.96 | 13.08 → 3.97 | 13.92 → 13.66 |
| enrolled long before | 8 | 50; 30 | 3.83 → 0.73 | 4.11 → 1.64 | 5.08 → 1.89 | 14.03 → 3.92 | 14.33 → 3.92 |
| enrolled long before | 30 | 40; 10 | 4.30 → 1.64 | 5.74 → 1.67 | 5.79 → 1.89 | 15.74 → 14.21 | 19.11 → 3.92 |
| enrolled long before | 30 | 40; 1 | 3.51 → 1.64 | 3.75 → 1.67 | 3.97 → 1.91 | 6.20 → 3.91 | 6.37 → 3.92 |
| enrolled long before | 30 | 0; 1 | 3.05 → 3.05 | 3.27 → 3.27 | 3.54 → 3.54 | 6.03 → 6.03 | 6.00 → 3.91 |
| enrolled long before | 100 | 20; 3 | 12.41 → 12.45 | 12.59 → 12.64 | 12.97 → 12.99 | 16.15 → 16.16 | 18.87 → 6.32 |

On real processes with 3 million facts, from `scripts/speed meetings --quick --seed 1`, as the median and the slowest of 45 to 120 meetings. Each is one run, on four cores of a machine with a load of 100 to 135, so **no target is shown to be met**:

| | before | first form | last form | target for the slowest 1% |
| --- | --- | --- | --- | --- |
| 1 key beside 1 to 30 thieves | 1.34; 9.35, in the benchmark's own first run | 0.92; 1.26. At a load of 160: 1.07; 1.82 | 0.96; 1.43 | 1.2 |
| 25 keys beside them | 6.43; 9.19 | 3.3; 4.56 | 3.11; 3.95 | 2.5 |
| 25 keys beside them, with a listener of 0.2.0 (24 meetings, at a load of 50) | 5.76; 7.77 | | 5.36; 7.50 | no slower |
| 200 keys beside them (15 meetings, at a load of 56) | a median of 13.7, in the benchmark's own first run | | 8.08; 28.8 | 5 |
| 25 keys with no flood | | 2.6; 3.42 | | |
| 1 to 4 keys with no flood | 0.88; 1.11 | | | 0.9 |

The slowest meeting of 200 keys was not traced. The stores of that run had no list at first, so the tally could call for only 32 in each pair's first meeting.
The saved floods keep their limits. A short search of the two objectives for others' revocations, with a budget of 30 and up to 3,000 facts, found at worst 1.7 and 3.9 round trips, which is weak evidence.

Not measured: 200 keys with a peer of 0.2.0, and the processor time that the ranks add to a meeting or to a flood's commits.

### Much heavier siblings do not count

Two patient thieves made a crowd of their region, and its honest revocations then weighed as much as theirs. A child's weight at its parent's level now counts only the siblings that weigh at most four times as much as it does.
A thief gains nothing by that: a fresh team beside its own heavy ones is as light as one under a coordinator who has not flooded yet.

Beside 30 thieves who enrolled long before, with 40 shared keys each, one key now takes 0.73 in place of 1.64. With 10 keys apart, 200 take 3.95 in place of 14.21. Those figures include [the filter](filter-of-the-tally.md).
The rows of 30 thieves with one key each, and of 100 thieves, are unchanged.

## What failed, and wrong guesses

| guess | what happened |
| --- | --- |
| The tally can be used in every meeting | With 150 honest revocations on each side and no flood it pushed 123, and the rest waited behind the peer's push: 6.8 round trips, where a test allows 6.4. It is now used only if either side has lately seen ten junk revocations |
| A team with over 16 in a row is a crowd | With 500 honest revocations in 24 teams the carrier counted none, and seemed to be behind: 4.5 for 200 keys, in place of 3.9. It is now 32 |
| Crowds can be left out of the tally | A crate of 200 from one team then took 6 to over 30, as before. Hence *m* |
| Pushing ahead of the names is enough | On real processes the push left only after 5 to 35 ms of work on crowds and names, and behind 1 KB of second sketch and probes. 25 keys beside thieves took 3.3 at the median, where 2.6 was the figure without thieves on that busy machine |
| The peer's second sketch can be answered during the push | The names then went ahead of most of it: 5.2 to 5.4 for 200 keys |
| An earlier release's store can fill the list when it opens | That looked keys up in tables that still awaited their conversion, and took the store for damaged ([bug 8102](../bugs/bug-8102-filling-the-crowds-broke-old-stores.md)). It was removed |
| A region's load should count an eighth | Ten coordinators with 40 keys each then weighed as little as an honest region. A quarter did not mend that either: one key still takes 1.64 there |

## What is left

- **Thieves who enroll their keys long in advance** can still win while they are light, and 100 of them defeat the tally. Nothing tells their revocations from honest ones, since the peer does trust those keys. Such junk with chosen dates can also skew the tally until 32 honest revocations have followed. The meeting is then as it was before.
- Beside such a flood, a side pushes up to 255 of the junk revocations that the peer seems to lack. They would cross anyway, but a revocation that is hidden in that crowd, and is not among its team's oldest keys, is named only after them.
- A key that reached its carrier together with its revocation is not tallied, and beside a flood of new keys it may get no place. If the peer trusts it, it crosses by the second sketch or by its name.
- If both sides have more than five honest revocations as well as a flood, the tally shows only a part of them.
- A device that got all its revocations together with their keys counts none. Beside a flood its peers then push it up to 32 that it has, 2.3 KB a meeting, until it learns of a new one.
- No path of `reply.rs` could be deleted: a tally proves nothing, and peers of 0.2.0 send none.
- One to four keys with no flood are as fast as before. None of 120 meetings missed its place, since the slowest took 1.11 and a miss costs 1.6 or more. They take 0.73 with no time for work, so the tail is work or waiting for a core. It was not profiled.
