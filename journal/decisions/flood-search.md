# Searching for the worst flood

## The problem

Our tests replayed floods that we had thought of, and [missed the ones that broke the meeting](blind-spots.md). So the simulator now draws the thief's whole shape
and climbs towards the most harm. [Testing](../../docs/testing.md#the-flood-search) has its objectives and limits. Before we trust it on a new meeting, it had to find the known breaks
in the old one (that of `7e9863d`), from random starts. It knew none of their shapes, and none of the product's constants.

The sections follow [the three designs](../README.md#the-three-designs) of the meeting. For today's state, go to [what is still broken](#what-is-still-broken).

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

### What the second meeting left

After those changes, 200 trials for each objective found no wrong yes and no cut-off fact that crossed. But the worst known cases took 7.7 round trips for a revocation (limit 7) and 5.8 s for honest facts (limit 2), and left 147 questions refused.
The saved cases had 13 such misses, of which [finishing the scheduler](scheduler.md#what-is-left) left five. Two of their pinned figures were raised once (from 3.3 s to 4.3 and 3.5), for a fix that brought a revocation within its bound. The main causes were these:

- **Huge facts.** From 35 facts of 33 KB, honest facts took 2.1 to 6.2 s. A span with such a fact is divided only once it is overdue, and each further level waits to be overdue again. Sending huge facts in pieces brought the first case down from 9.8 s.
- **A flood in both directions**: up to 4.3 s. Each side shares out only what it sends, so the flood has all of one direction and its share of the other.
- **A whole tier waits for the junk in it**, if it fits one sketch: 3.5 s, and up to 61 questions refused.

## What it found in the third meeting

A shape can now have 100 thieves, a subkey as its target, and honest revocations that come after the timed one. Work takes time.

### Work as time

Timing the real calls would make no trial repeatable, so each call is charged by its counts. We timed the 71,149 calls of the 20 saved cases (the median of three runs, on one core of an AMD EPYC), and fitted the costs by least squares.

| a call | a read | a signature | a sync | a byte written | a byte on the link |
| --- | --- | --- | --- | --- | --- |
| 2 µs | 0.75 µs | 12 µs | 430 µs | 12 ns | 18 ns |

A sync is 115 µs from the fit, and 315 µs for the disk: the median of 1,000 appends with `fdatasync`. The fit explains 94% of the variance between calls. Its total for a case is 0.75 to 1.14 times the measured one, and no call was undercharged by more than 1.5 ms.
These stores are small and in memory. A meeting of 300 facts takes 38 ms of processor here and [83 to 97 with 3 million facts](processor.md), so `--slowness 3` is nearer to those, and a phone is slower still.

With work as time, at `0c18917`, a saved revocation that has a limit took at most 0.1 round trips longer, and 0.94 with `--slowness 4`. None came to miss a limit that it had met. Two other limits were newly missed:
`own-team-takes-all-spans` took 2.01 s instead of 1.99, and `own-revocation` 3.12 s instead of 2.59, which left 12 questions refused after 3 s. The test replays the saved cases as they were found, with no time for work.

### Many thieves

These were found at `0c18917`, in about 20,000 trials, 7,000 of them with the rules of the last column. There was no wrong yes, also for subkeys, and no byte over an allowance. But revocations missed their limit.
The thieves all revoke keys of their own, which keeps the announcement's sketch from being decoded. The time for work is seldom the cause: seven of the eight cases, before they were made smaller, also missed without it.

| thieves | round trips (limit) | cause, from a trace | a rule that helped in a trial |
| --- | --- | --- | --- |
| 3 coordinators and an admin | 22.4 (6) | The mark shares a span with a slice of junk, and that span waits for room in the lookahead | A span of marks over several regions is asked about at once: 4.9 |
| 2 coordinators | 26.4 (8) | The same | The same: 4.9 |
| 4 admins | 33.4 (7) | The same, after their junk has filled both the announcement and the push that follows it | The same: 7.1. Beginning that push with the list that is shared down the tree: 2.1 |
| 2 admins | 9.5 (7) | The difference is found, but is held back while the search goes on down into the junk. Then the junk is asked for first | Marks wait only for a search that is no deeper, and the fewest go first: 5.7 |
| 3 coordinators, one above the target | 63.5 (60) | Ground ids make the flood look small, so nobody probes | Probe where a sketch has failed: 9.6 |
| 14 admins | 6.1 (6) | The revocation waits behind 12 KB of first answers about other tiers | Shorter answers gave 3.5, but made honest facts in a saved case take 2.9 s instead of 0.7 |
| 2 admins, also enrolled by the target's own | 16.5 (8) | The lookahead again, inside one region | Asking at once at any depth gave 9.0, but broke three saved cases |
| 10 admins | 12.0 (7) | Junk and probes are already on the link, so each step of the search takes over two round trips | None |

Dividing every span of marks down to 16 differences mended some and harmed others: honest facts in one saved case took 6 s. Giving a sponsor's own marks a part of their own gained little.

One thief that revokes 400 devices after the honest revocation came does not push that out of the announcement (0.8 round trips), unless it is above the target. Two stolen coordinators or three admins do (3.6 to 5.5).

At `478c70d`, [climbing on from these cases](../../docs/testing.md#the-flood-search) for 6,400 trials (52 CPU-minutes) reached 55.8 round trips for a flooder's own revocation, 66.7 for another key's and 92.5 below a thief. The traces show the lookahead and the ground ids again. There was no wrong yes.

Other limits were missed too:

- **Eight devices with four facts of 33 KB each** keep some of the 300 honest facts from crossing in four meetings.
- **Revocations of cut-off keys cross** as the answer to a probe or to an enrollment, up to 947 in a trial. [The promises](../../docs/behaviour.md) ask for that answer, since the peer may trust the key under another sponsor. The judge allowed no such exception, and [was wrong](#answers-about-cut-off-keys).
- **93 revoked thieves** still slow honest facts by 2 round trips. That was not traced.

### After the latest revoked keys were named

[Naming them](announcements.md#many-at-once-and-floods) mended every case above. We then let thieves choose the dates of their revocations, and searched on from those cases and from random starts, with `--max-facts 10000`.
That found three more misses. Each got a general rule.

| thieves | round trips (limit) | cause | rule | then |
| --- | --- | --- | --- | --- |
| 2 to 12 admins, also enrolled by the target's own | 9.0 to 18.3 (8) | The list of the latest was fair for only three levels, so their junk pushed out their sibling | It is fair at every depth | 3.4 to 4.4 |
| The target's admin | 66.9 (60) | 1,535 marks cancel in the estimator, so no part seemed worth a probe | Probe wherever a sketch of marks has failed | 16.6 |
| The target's admin, and 3 coordinators | 68.1 (60) | A fact of 12 KB was asked for just before the marks, and used up that admin's turn | Ask for the marks first | 9.2 |

### Answers about cut-off keys

The judge counted every revocation of a cut-off key that crossed. But a device must send one if its peer asks about that key, or sends an enrollment of it.
The search now reads what each device is sent, and excuses the sender for one revocation of each key that its peer named in that meeting. It excuses nothing that the receiver knew to be cut off,
and no key that the sender had itself listed in `Revoked`, since that prompts the question.

It still fails where it should. With cut-off keys planted in `Revoked`, it counts 13 facts in `cut-off-keys-still-trusted.json`. With their revocations planted among those that are pushed unasked, it counts 2. Without those bugs it counted none in any search below.

## What is still broken

**A search ten times as long has since found worse cases: see [the release check](../results/release-check.md#the-flood-search).** The kept cases are now that search's. [Bug 54](../bugs/bug-54-floods-hold-up-honest-facts.md) says which have been mended since.

These are from about 8,800 trials (80 CPU-minutes): 3,600 before the three rules, 4,900 at `0595522` with the first two, and 360 below a thief at `e8edfb1` with all three. The two revocations that miss were replayed at `e8edfb1`.
The table has the worst from `0595522` on.

| objective | worst | limit | what it takes |
| --- | --- | --- | --- |
| `own-revocation` | 4.4 round trips | 6 to 8 | |
| `other-revocation` | **14.6** round trips | 8 | Three of the four coordinators are stolen, and 90 honest revocations follow in the target's region. With 80, or with two thieves, it takes 4.2. No other climber passed 4.5 |
| `revocation-below-thief` | **63.6** round trips | 60 | The target's admin and coordinator are stolen, and more coordinators |
| `honest-facts` | **not in four meetings** | 2 s | Large facts from several thieves: eight devices with four of 33 KB each are enough |
| `unanswered` | **180** questions | 0 | Not traced |
| `slowdown-once-revoked` | **2.7** round trips | 0.5 | Not traced |
| `wrong-yes`, `cut-off-facts` | 0 | 0 | |
| `bytes-taken` | 99.2% | 100% | |

Both late revocations have left the list of the latest 256, and wait for the search through the tree.

- **Beside thieves.** Thieves under the other roots leave the target's root a third of the list, and later honest revocations fill that. This network has four regions and begins with an empty list. In a larger one [fewer suffice](announcements.md#many-at-once-and-floods).
- **Below a thief.** The junk is spread over so many sponsors that none has two slices of marks, so nobody probed, and one case took 107 round trips. Probing wherever over 128 marks differ brought that to 7.5 (its honest facts still take 5.8 s, with 48 questions refused), and an honest backlog of 700 revocations takes no longer.
  But 300 more trials climbed to 63.6 again. [The cases that still miss](../../crates/meetsync-sim/worst-floods) are kept.

Of the saved cases, `huge-facts-overdue` and `own-revocation` miss the time for honest facts (5.1 and 2.6 s), and the first and `huge-facts` leave questions refused. The test fails if one gets worse or another joins them.

## Choices

- **Hill climbing, from several starts.** A shape is a small tree of counts and choices, and most changes move the result a little. We did not try annealing or a coverage-guided fuzzer.
  A trial costs about a second, so the budget is thousands of trials, and not the millions that a fuzzer expects.
- **A gang is one part of a shape.** A hundred separate thieves would take a hundred variations to change, and as many trials to simplify.
- **Later honest revocations are drawn for half of the shapes.** Otherwise the timed one mostly crosses in the announcement, where no variation gains anything.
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
and replay the saved cases. The search also cannot find what a shape cannot say. It has no thief that takes part in a meeting, no ids ground to be equal, and no failing disk.
Its floods have thousands of facts, not millions, and the honest network has only 1,172 facts.

## Where the fair shares end

- **Some floods miss [the targets](../../docs/behaviour.md#7-a-flood-gets-only-its-share-of-the-airtime)**. None has led to a wrong answer.
  - A revocation gets ahead of a flood while it is among the 256 that its carrier lists as the latest. Once that list is full, each region keeps about ten places in it, so ten later revocations or five thieves in that region push it out. Half of a team's places go to the keys that were enrolled first, so new keys in its own team do not. Once out, it waits for the search down the tree, which has taken 25 round trips.
  - Huge facts or junk on both sides make honest facts take several seconds. After a meeting of 3 s beside such a flood, a device can still refuse answers that the thieves could not change.
  - Many revoked thieves have slowed a meeting by 6.3 round trips.
- **A revocation that is sent in reply to an enrollment skips the queue.** So an admin that plants padded revocations on one device, and those keys' enrollments on another, gets more than its share of the link between the two. That once held up honest facts for half a minute. The cause of most of it is fixed, and the floods tried since take under 2 s.
- **A search can take several meetings**, if a thief has jammed a sketch or the meetings are very short. It goes on between the same two devices, while the listener keeps running. A single fact that takes longer than the meeting waits for a longer one, and so do the answers that rest on its author's facts.
- **A small flood is not separated from honest facts.** Up to about 1,280 differing items can share one sketch and one digest. The honest facts still get their share of the link, but agreement on them, and so the answers about other teams, waits for that flood's airtime: at 1,000 kbit/s up to about 1.5 s, or longer if its facts are large.
- **For a key below the flooding key, there is no bound in round trips.** Where a sponsor has too many revocations to reconcile soon, a device asks for those of the keys that it has trusted longest. In one meeting it asks about a sponsor's oldest 256 keys, and 128 of its younger admins and devices, which are chosen anew each time. It asks about 2,048 keys in one subtree, and 4,096 in 16 subtrees besides the first sponsor of each
  ([`limits.rs`](../../crates/meetsync/src/meeting/limits.rs)). Other revocations there cross with the flood, at that subtree's share. In a full subtree every trusted key is asked about after all else, at about 8 bytes a key, and a meeting that is too short for that is cut. The next one with that peer goes on from there, and an older agreement can give a yes until then.
- **Older keys get that priority only for their revocations.** An honest enrollment or roster under a sponsor with many keys waits among the junk.
- Shares are by sponsor, so honest work below a stolen admin shares that admin's airtime with the thief, and several thieves in different subtrees get a share each.

## The search at `d196af2`

A flooder's own revocation took at most 4.7 round trips. Shapes with many thieves still miss: another key's revocation takes 24.7, and one below a thief 205.
Large facts from several thieves can keep honest facts from crossing in four meetings. There was no wrong yes, and no cut-off fact crossed.
