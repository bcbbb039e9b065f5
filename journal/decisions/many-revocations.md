# Many revocations, and one among many

## The problem

Real devices on the standard link took 5 to 7 round trips for 200 revocations at once, and 13 for 300. Beside the floods of the scenarios one revocation took 10 to 14, and beside the worst flood of [the search](flood-search.md) 24.
Traces of the messages showed five causes.

| where | cause |
| --- | --- |
| the scenarios' floods | Only relayed revocations of a key below the flooder were slow. The relay got junk after the revocation, and the list of recent revocations evicts the oldest of the busiest team. So the key was neither announced nor named, and waited for the search down the tree |
| the worst flood | The same. Thieves had cut the target's team to 14 places, and later revocations in that team took those |
| 300 | The guess that the peer lacks the latest stopped at 256. With news on both sides, the fair list had also dropped a few of the burst |
| 200 on one side | The side with no news named 256 keys all the same: 0.33 round trips of the shared link. The last message also waited for the first acknowledgements, and so for the peer's disk |
| 200 on both sides | Both sides named keys, and then the link idled while both probes crossed |

## What changed

No message was added.

- **Half of a team's places in the list go to the keys that were enrolled first.** A thief can make any number of keys, but no old one, and probes rest on the same fact. The positions are not stored, so the manifest is unchanged.
- A side that cannot decode the sketch first pushes the oldest listed key of each of the four most crowded teams.
- The guess covers 512.
- **Only one side names keys** while the counts differ by at most 512. The other adds those keys to its guess, which then decodes the sketch, and pushes at once. This replaces the rule that held a side's facts until the peer's names or an acknowledgement.
- While the counts are that close, the very latest keys are named besides the fair list.
- Up to 20 KB of such a push leaves without waiting for acknowledgements. The first questions wait behind it, and the announced ones are repeated last.

## What each gains

In virtual time, with no time for work, the worse of the two directions (`revocations_cross/many_at_once.rs`). The earlier figures are from [announcements](announcements.md#many-at-once-and-floods).

| news on each side | before | now | by |
| --- | --- | --- | --- |
| 25 and 0 | 1.9 to 2.1 | 1.86 | announced ones last |
| 200 and 0 | 4.3 to 4.9 | 3.89 | that, and one side names |
| 100 and 100 | 5.9 to 6.2 | 5.01 | one side names |
| 300 and 0 | 13, on real devices | 5.03 | the longer guess |
| 150 and 150 | not measured | 6.22 | the very latest are named |
| 200 and 20 | not measured | about 5.4 | |

| flood | before | now | by |
| --- | --- | --- | --- |
| `crates/meetsync-sim/worst-floods/other-revocation.json` | 24.3 | 1.9 | the oldest keys |
| `crates/meetsync-sim/worst-floods/revocation-below-thief.json` | 26.8 | 3.6 | the same |
| the flood of revocations in `floods`, cut to 100,000 facts: the slowest of 14 real meetings, on a busy machine | 11.2 | 2.5 | the same |

A fresh search for `other-revocation`, of 600 trials from the saved cases and a random start, reached 4.6. That is a short search, and weak evidence.

On real devices with 3 million facts, one run each on a busy machine, together with the other changes to commits of that day:

| | on one side, four meetings | half on each, two meetings | target |
| --- | --- | --- | --- |
| 200 | 4.7 to 5.2 | 6.3 and 6.8 | 4.5 |
| 300 | 5.9 to 6.2; in an earlier run one took 8.7, which was not traced | 8.0 and 8.9 | 6.5 |

The slowest of `revoked-25` took 3.0, on a busier machine. The slowest meeting that we played of `harder-floods` took 4.0: the carrier must first hear of the key's second sponsor, and it spent 24 ms on the first sketches.

## What it costs

- The side that waits names its keys about half a round trip later. That matters only beside a flood that differs by under 512 revocations, for a revocation that is not among its carrier's latest 13.
- A team in a full region keeps two places. They now hold its newest key and its oldest, not its two newest. So if a team loses two devices at once while an older key of it is still listed, one of the two crosses by the sketch, a round trip later.

## What failed, or was not built

| idea | why not |
| --- | --- |
| Go on announcing until the peer says `Enough` | By arithmetic 4.1 for 100 each way. But junk about keys that the peer trusts keeps it going, and the names that find a buried revocation would wait behind it: from 3.5 to about 7. Junk about unknown keys is dropped, so on a slow link every meeting would spend its airtime on the same bytes |
| Push 48 marks while the peer is asked to name its keys | On a link of 60 kbit/s the probe waited behind them: 8.0 round trips, where a test allows 5. Eight marks still gave 5.3. So none is pushed |
| Push all of a longer guess | 430 junk keys with their enrollments held up honest answers for 14.5 round trips, where a test allows 13. Beyond 256 new keys they are now named instead |
| Push those of the old keys, and name the rest | One pushed mark made that case take 23. A follower with a single item in a span cuts it at that item, so honest subtrees seem to share their parts with the junk. That is [bug 1242](../bugs/bug-1242-a-flood-in-an-honest-span.md), and mended since |
| Spare the oldest keys in regions too | A region has about ten places, and nothing else ages its entries, so keys that were revoked years ago would hold five. There it applies only beyond 16 places |
| Look the enrollments up at each eviction | 600 more reads for 200 revocations. The indexer has the position anyway |

## What is left

- **100 each way misses 4.5,** even in virtual time. The names take 0.4 round trips, and the link idles for half a one while they cross.
- **The receiver's commit.** Of 200 on one side, the last now reaches a real device after 200 to 210 ms (4.1 round trips), where it took 215 to 265 while it waited for acknowledgements. On a machine with twice as many busy threads as cores it was in force after 5.3 to 6.3, and after 5.2 to 6.2 with no syncs at all.
  A profile gives the workers up to 0.7 ms for each revocation, against 0.58 of airtime. Half of the commit is `View::mark`.
- A revocation that has left the list still waits for the search: after about ten later ones in its region, or beside five thieves there, once the list is full. The flood search's network has only four regions, and does not show that. Nor does seniority help a key that is younger than the junk.
