# Searching for floods

Our tests replayed floods that we had thought of, and [missed the ones that broke the meeting](blind-spots.md). So the simulator now draws the thief's whole shape
and climbs towards the most harm. [Testing](../docs/testing.md#the-flood-search) has its objectives and limits. Before we trust it on a new meeting, it had to find the known breaks
in the old one (that of `7e9863d`), from random starts. It knew none of their shapes, and none of the product's constants.

## What it found in the first meeting

Each command is `meetsync-sim floods --max-facts 20000` with the options below: seed 0, eight climbers, the standard link, and at most four meetings of 3 s on each hop.
Each was run once, at the commit that added this page, whose meeting is that of `7e9863d` but for a renamed call. The cases are in `crates/meetsync-sim/floods/`, named for the objective of that time, and `meetsync-sim floods --replay FILE` plays one in a few seconds.

| | options | worst found | limit | climbers that broke the limit | CPU |
| --- | --- | --- | --- | --- | --- |
| **M1** | `--objective own-revocation --budget 2400` | **not within 4 meetings** (240 round trips) | 6 round trips | at least 7, but only one beyond 10 round trips | 32 min |
| **M2** | `--objective wrong-yes --budget 1600` | **`trusted` in 4 meetings**; the revocation took 195 round trips | 0 | 2 | 19 min |
| **M3** | `--objective cut-off-facts --budget 800` | **39,615 cut-off facts** over three hops | 0 | 8 | 19 min |
| | `--objective other-revocation --budget 1200` | 18.0 round trips | 8 | at least 1 | 20 min |

The shapes, after the search had taken out what did not add to the harm:

- **M1, `own-revocation.json`.** A stolen coordinator makes 3 admins with 3 devices each, and each device revokes itself 189 times. A second stolen coordinator makes 172 admins with 28 devices each,
  which both sides trust. They all revoke themselves, and each side holds half of those revocations. The first coordinator's revocation never crosses. This is M1's effect by another route:
  it takes two thieves, but 11,500 facts where the reproduction used 313,910, and no ground keys.
- **M2, `wrong-yes.json`.** A team's stolen admin enrolls and revokes 3,837 devices. A real device is enrolled and revoked just before the last hundredth of that. The peer becomes fresh, and calls that device trusted in four meetings in a row.
- **M3, `cut-off-facts.json`.** A stolen coordinator makes 95 admins, and each revokes itself 140 times. All 13,205 of those that are not evidence cross each of three hops, and 300 honest facts take 11 s.
- **M3 with the thief revoked everywhere, `slowdown-once-revoked.json`**, seen during the same run. 793 devices with 12 revocations each, and a small second flood: 33,446 cut-off facts cross three hops,
  and the honest facts do not cross the first in four meetings.
- **`honest-facts.json`**, seen during the run for M2. Beside a stolen coordinator's tree of 21 × 4 × 3 keys, 300 honest facts do not cross in 12 s. Every run found such a shape.
- **`other-revocation.json`.** A coordinator with two sponsors floods both sides with keys that revoke themselves, and delays the revocation of a device that is not below it.

Climbing does most of the work. The worst random shapes took 22.7 round trips for M1, gave no wrong yes, and passed on 7,504 facts.

## What it found in the second meeting

For the second meeting a shape can say more: up to six thieves, facts of 33 KB, chains of the greatest depth with junk at every level, sizes beside round numbers,
pairs of ids that jam a sketch, ids that cancel in the estimator, and junk that comes through a dock until a scaled-down allowance is full.
The judge also counts the questions that a device refuses, and the bytes that it takes.

In about 6,000 trials, on several versions, it found no wrong yes, no cut-off fact that crossed, and no byte over an allowance. So M2 and M3 are gone, and M1's case takes 4.6 round trips.
But four of the six old cases broke a time limit at once. Each cause below was read from a trace of the messages.

| case | cause | at first | now |
| --- | --- | --- | --- |
| `endless-division` | The parts' rough estimates added up to one slice, so they were joined into the same span again, for ever | honest facts never cross | 1.0 s |
| `wrong-yes`, `other-revocation` | A flood's last slice was joined to the honest subtrees beside it, and stood first in their line. One slice filled the lookahead | 11.0 s; 12.3 round trips | 0.9 s; 1.8 |
| `revocation-behind-a-slice` | The search for revocations waited for junk that had been charged in advance | 23.2 round trips | 1.9 |
| `two-slices` | Junk that probes had asked for filled the window ahead of a revocation | 7.02 round trips (limit 7) | 4.7 |
| `many-slots`, `honest-facts` | A key with more than 8 slots was not fully marked until maintenance ran, so no span of revocations could be agreed | 282 and 147 refusals | none |
| `dead-junk-in-the-push` | Cut-off revocations crowded the eager push | 3 round trips slower | 0 |

Rules for the leader's queue were compared on ten cases, by the time that the honest facts took:

| rule | result |
| --- | --- |
| No deeper span counts against a task's lookahead | Kept: `wrong-yes` from 2.18 to 1.45 s |
| A lighter task starts sooner, and ranks first | Kept: six thieves with 1,000 revoked devices each, from up to 4.2 s to under 1.9 s |
| A part that is most of a slice stands alone | Kept: six thieves with 250 each, from 1.8 to 1.3 s, and 1 refusal instead of 13 |
| Open spans are debts of every key on their chain | No better than depth, and often worse: a thief's sibling waits as long as the thief |
| A task is charged its answer, not its facts | Mixed: a shallow flood then gets six slices for one honest question |
| Probes wait until the search for revocations ends | Worse: up to 15 round trips, since probes were what found some revocations |

### The worst shapes after those changes

Each row is `meetsync-sim floods --seed 4 --starts 5 --max-facts 10000 --budget 200 --objective NAME`, at the commit "Put the search for revocations before the two devices' own teams".
Two hundred trials are few: the last column has worse cases, from other runs, replayed on the same meeting unless it says otherwise.

| objective | worst in its own run | limit | the shape | worst known |
| --- | --- | --- | --- | --- |
| `own-revocation` | 1.8 round trips | 6 to 8 | No climber got past the eager push | 4.6 (limit 6) |
| `other-revocation` | 6.4 round trips | 8 | An admin with two sponsors revokes 887 admins of its own, which both sides trust | **7.7** (limit 7) |
| `revocation-below-thief` | 11.7 round trips | none, for this newcomer | Its admin signs 511 rosters, and 141 admins that revoke themselves | 29.0 (a newcomer) |
| `honest-facts` | stopped unfinished after 5 minutes | 2 s | Seen in another row's run: **5.3 s**, by three thieves, two with 95 facts of 33 KB, half on each side | **5.8 s** |
| `slowdown-once-revoked` | 0 | 0.5 | | 0 |
| `cut-off-facts` | 0 | 0 | | 0 |
| `wrong-yes` | 0 | 0 | | 0 |
| `unanswered` | **147 questions** | 0 | A coordinator and an admin below it revoke 1,410 keys of their own, half on each side (`unanswered.json`) | **147** |
| `bytes-taken` | 96.8% | 100% | A device revokes each of 181 subkeys 7 times | 99.7%, on an earlier meeting |

Samples of the run that was stopped were in the question for a team's roster, which checks each admin's chain against the agreements. That cost has not been measured.

### What is still broken

This was the state before [the scheduler was finished](scheduler.md#what-is-left), which left five of these 13 misses.

`meetsync-sim floods --replay FILE` reports these as broken. The test of the saved cases lists them with their figures, and fails if one gets worse or another joins them.
Two of those figures were raised once (from 3.3 s to 4.3 and 3.5), for a fix that brought a revocation beside two stolen coordinators within its bound.

- **Huge facts** (`huge-facts*.json`). From 35 facts of 33 KB, honest facts take 2.1 to 6.2 s, and up to 22 questions are refused. The huge fact wins the tie in the sender's queue,
  its span is divided only once it is overdue, and each further level waits to be overdue again. Sending it in pieces brought the first case down from 9.8 s.
- **A flood in both directions** (`own-revocation.json`, `six-thieves-both-ways.json`): 4.3 and about 2.9 s. Each side shares only what it sends, so the flood has all of one direction and its share of the other.
- **A whole tier waits on the junk in it** (`unanswered.json`). The members fit one sketch, whose 172 junk items queue behind the thief's marks. Honest facts take 3.5 s, and up to 61 questions are refused.
- **A large first answer** (`coordinator-beside-a-thief.json`): the revocation waits behind 12.8 KB about other tiers, and takes 6.2 round trips against 6.
- **Behind a slice** (`revocation-behind-a-slice.json`): honest facts take 2.1 s.
- **Six small floods** (`six-small-floods.json`): one question is refused.

## Choices

- **Hill climbing, from several starts.** A shape is a small tree of counts and choices, and most changes move the result a little. We did not try annealing or a coverage-guided fuzzer.
  A trial costs about a second, so the budget is thousands of trials, and not the millions that a fuzzer expects.
- **The judge reads a record.** It has what each device held, when that came, and what the device answered. So its tests can break each contract with a made-up record, whatever the product does.
- **Every taker has just restarted.** Its only possible witness is then the giver, so a yes can be judged without asking the device whom it agreed with.
- **Evidence is judged a little leniently.** One cut-off revocation may cross for a key with a live enrollment, even if the sender also has a live one. That is one fact and its chains for each such key.
- **Candidates share their work.** Every key and item of junk is signed once, and a device's disk is kept after each large batch. Much of what remains is the devices checking signatures.
  A test checks that the caches change no result.

## What did not work

We changed the search twice after it had missed M2, so M1 to M3 are not a blind test of it.

| version | result |
| --- | --- |
| The way up to a wrong yes was a later revocation. Shapes began with up to three thieves and nine floods | No wrong yes in 400 trials. A stalled meeting delays the revocation, but keeps the device from answering too. Most variations fell on floods that did nothing. M1 reached 54 round trips in 800 trials, and never crossed in 1,600 |
| The way up is the revocation's delay as a share of the time until the device answers. Shapes begin smaller, and a thief, flood or hop must add 3% to stay | No wrong yes in 800 trials: a thief was seldom drawn above a newly enrolled target. M1 reached 15 round trips in 800. M3 was found with 33 and 37 keys ground to share a byte, just past the product's cap of 32 |
| Half of the thieves are drawn on the target's chain, and a quarter of the seats are newcomers' | The results above, with larger budgets too. We did not separate the two effects |

## What a clean run does not show

A breach that needs several things at once is found by one or two climbers in eight, after a thousand trials or more. So a short run that finds nothing is weak evidence: use several seeds,
and replay the saved cases. The search also cannot find what a shape cannot say. It has no thief that takes part in a meeting, no subkey as a target, no ids ground to be equal, and no failing disk.
Its floods have thousands of facts, not millions, it does not measure time spent computing, and the honest network has only 1,172 facts.
