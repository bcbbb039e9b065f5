# The floods' limits must hold at any salt

## The problem

A meeting's salt breaks the scheduler's ties. The flood tests ran with one salt each, and offering an unused feature bit failed three of them. `MEETSYNC_SEED` now changes the salts of the flood search too, as it does those of the test kit.

## A revocation below thieves

The worst saved case has eleven thieves, and a limit of 60 round trips. A trace showed the same crowd of 384 keys being probed by three walks, each a probe of two round trips, and each charged to the meeting's 4,096 keys.

| | salts | round trips |
| --- | --- | --- |
| before | 24 | 17 to 58, and twice 108 |
| a crowd is sent once but still counted, and a walk goes on until its probe is full | 24 | 16 to 192, and over 60 for half. The count mattered more than the bytes |
| **no sponsor is asked about or counted twice** | 12 | 11 to 35 |
| that, and turns of 32 or 128 keys | 12 | 13 to 34; 16 to 39. Not kept |
| that, turns of 128, and probes of 512 keys | 12 | 16 to 26. Not kept, since its cost to honest facts was not measured |
| the chosen row, with the two changes below | 24 | 10 to 38 |

## Honest facts beside floods

Two saved cases missed at some salts. Probes took 13% of the first two seconds, and their answers were nearly all a thief's.

| | `own-team-takes-all-spans` (limit 2 s) | `own-revocation` (a known miss, held to 2.7 s) |
| --- | --- | --- |
| after the change above | over 2 s at 3 of 7 salts | 2.5 to 2.9 s, and 12 refusals at 2 of 6 |
| **while facts wait, a byte of probes for 8 of facts** | 1.3 to 1.4 s at 8 salts | no change |
| for 16; for 24 | 1.2 to 1.4 s | up to 3.5; 3.6 s |
| for 8, and answers are charged 5 times their size, not 3 | | 2.4 to 2.9 s |
| **7 times** | | 2.3 to 2.4 s at 9 salts, with no refusal |
| 15 times | | 2.1 to 2.8 s |

These two figures were fitted to the saved cases, and no new search for floods was run. With them, all 26 cases kept within their limits or known misses at five salts.

## Keys shared between two floods (bug 1070)

`keys_shared_between_two_live_floods_are_not_gone_through_ahead_of_honest_facts` counts the holder's reads until 20 honest facts have crossed. Sharing 32,000 keys may cost under 3,200 more.
Before the pacing it failed at 4 of 7 other salts, always with 7,256 reads against a limit of 7,185. Of those, 5,535 were the follower's cuts and sums for `Parts`, so the salt seems to decide whether one more span of a flood is divided before the honest facts cross.

**The pacing changed nothing here: it fails at 5 of 12.** This is `5caf0ece`, once for each salt, with the counts printed:

    MEETSYNC_SEED=1 cargo test --workspace --test thieves keys_shared_between_two_live

| `MEETSYNC_SEED` | the holder dials: reads with keys shared; with none; the limit | it listens | |
| --- | --- | --- | --- |
| 1, 2, 3, 5, 11 | **7,256**; 3,985; 7,185 | not reached | **fails** |
| 4, 6, 10, 12 | 7,148; 4,061; 7,261 | 3,127; 4,411; 7,611 | passes |
| 7, 8, 9, and unset | 7,148; 4,061; 7,261 | 2,725; 6,656; 9,856 | passes |

So a holder that dials has two outcomes. Sharing costs 3,271 reads or 3,087, which is 2% over the limit or 4% under it. Both are far from a read for each key, and the honest facts cross in both.
The test's comment said "up to 2,900", which holds at none of these salts. The limit was left as it is.

**It is mended now.** A trace showed four divisions of the floods ahead of the honest facts, each of 32 parts and 1,300 reads. Among one key's own items in the last two tiers, the follower now makes 8 parts.

| tried | extra reads at salt 2 |
| --- | --- |
| before | 3,295 |
| seek 32 cuts, not all 256 branches | 3,305. The sums cost 1,000 of each division, and the meeting with no shared key gained as much |
| first only set the flood apart, and divide it when the link has room | 3,020. The link has room |
| **fewer parts** | 2,228, and 1,764 at the salts with the other outcome |

Salts 0 to 12 all pass.

## What is left

- At some salts `huge-facts` has no refusal, and its test would then ask for the known miss to be taken off the list.

## Tests

`nor_does_it_with_other_salts` replays the two salts that failed. `shared_keys_cost_no_more_reads_at_another_salt` is the test of shared keys at salt 1, and `shared_keys_cost_no_more_reads_at_a_third_salt` at salt 2. For that its helper now takes the network as an argument. The flood search's judge now gives half a region's allowance to an admin whom its coordinator enrolls for the whole region, as [a deputy has](../bugs/bug-54-floods-hold-up-honest-facts.md#the-deputys-allowance-is-halved). That is a lower limit than before.
