# The latest removals are named with the first answers

**The problem.** [The sixth check](../../docs/fleet.md#what-is-checked) wants a removal to cross in every meeting of 2 s. It was met for 81% of the pairs [at 40,000 devices](whole-fleet-again.md), and for 78% [among lean devices in a surge](four-thousand.md).
Between whole devices, a removal was named only after 16 KB of a backlog, and the poor link carries 15 KB in 2 s. Another scope's removal was never named, and waited for the members, a sketch and its page of heads.

**The decision.** Each side names its latest 48 removals once, of any scope, and the other asks for those that it lacks. [The protocol](../../docs/protocol.md#the-latest-removals) has the rule. The list is the one that [news](news-overtakes.md) already had, so a thief gets only its subtree's places, and its subtree's share of the link.

## Measured

**In virtual time,** by `tests/meetings/right_roster/latest_removals.rs`. There are 1,200 teams, and the taker lacks three removals. Up to 24 later rosters in each direction count as removals too, since their earlier versions are not held. The flood has 600 revoked devices and 300 removals by one thief.
Figures are the seconds until the taker holds all three, in the slower of the two roles, on a link without buffers. A dash means more than 8 s.

| link | traffic | lean to lean | whole to lean | lean to whole | whole to whole |
| --- | --- | --- | --- | --- | --- |
| standard | quiet | 0.42; 0.18 | 0.42; 0.18 | 0.43; 0.18 | 0.20; 0.20 |
| | surge | 1.18; 0.19 | 1.49; 0.21 | 1.88; 0.21 | 0.63; 0.22 |
| | flood | 2.81; 0.19 | 3.33; 0.21 | 3.16; 0.21 | 0.63; 0.28 |
| weak | quiet | 1.20; 0.47 | 1.25; 0.49 | 1.29; 0.50 | 0.62; 0.62 |
| | surge | 4.14; 0.57 | 5.44; 0.60 | 6.48; 0.59 | 2.14; 0.74 |
| | flood | -; 0.57 | -; 0.63 | -; 0.62 | 2.09; 0.90 |
| poor | quiet | 3.86; 1.40 | 4.43; 1.47 | 4.56; 1.45 | 2.13; 1.61 |
| | surge | -; 1.44 | -; 1.46 | -; 1.59 | -; 1.79 |
| | flood | -; 1.79 | -; 1.78 | -; 1.77 | 7.35; 1.78 |

Each cell has the time before and after. On a link that buffers a whole window, the slowest is 1.81 s. The design was tuned against these cases.

**On real processes,** which it was not tuned against: 36 daemons of 60,000 facts and 2,500 teams, on overloaded cores, in one run of each program. Each pair met four times for 2 s. Before each meeting the giver got one removal, and then the two got 1,000 new facts between them. Half of the givers held a flood of 3,000 facts.

| link | removals that crossed, of 24: before; after | the slowest, in seconds: before; after |
| --- | --- | --- |
| standard | 24; 24 | 1.56; 0.52 |
| weak | 4; 24 | cut; 0.66 |
| poor | 0; 24 | cut; 1.65 |

## What it costs

- An idle meeting has no names. Neither has a meeting of two whole devices on a standard or weak link, if one sketch finds the whole difference.
- Other meetings take up to 390 bytes for the follower's names, and 8 bytes for each that only the leader has, or that is wanted. Each name that is not in the receiver's own lists costs a lookup in the index.
- Twelve revocations that miss the announcement take as long as before on the standard link, and at most 0.01 s more on the weak one. On the poor link they take up to 0.06 s more if the leader has them, since the follower's names share the air.
- A device may ask for a removal that it has never held because it has a higher version. A lean device drops that roster, and may ask the next such peer again. That is at most 48 rosters in a meeting, and ends for each peer once it has the higher version. It was not measured.

## Options, and what each gained

| option | outcome |
| --- | --- |
| Names and a request, with nothing else | It gave all of the gain on the standard and weak links. The poor link took up to 2.33 s |
| Short messages of removals on a slow link | Built. One message of 2.9 KB took 0.8 s of the shared air, and nothing in it was stored until its end. The surge went from 2.33 to 1.47 s. Handing several such messages to the link at once took the flood from 2.26 to 1.63 s |
| The leader names with its first questions, on a slow link | **Failed.** Its first flight has 192 bytes until the dialer's echo, so the names pushed the questions back by 175 ms. Meetings of 1.5 s then stopped converging, which an existing test caught. It also cost idle meetings bytes |
| On a slow link, the leader holds its facts until the request has come | Built instead. The request waits behind the follower's sketch anyway |
| Naming in every meeting that differs | **Failed.** The removals left ahead of the search's facts, and an ordinary meeting took 5 commits in place of 2 |
| Letting one region fill all 48 places | **Failed.** A thief's puppets had them all. Their rosters failed for want of their signers and were sent again, and a meeting of 60 KB no longer agreed on the honest members, which a test of the simulator caught. A region now has 12 places. The virtual times did not change |
| Pushing what the peer's names lack, with no request | Not built. It saves a round trip, but two lists differ after a bulk load or a restart, and dozens of rosters would cross in vain |
| Sending the names as `News` | Not built. Release 0.2.0 takes that for a backlog, and takes only one page |
| Dropping the ranking of the removals that the search finds | Not done. It serves the meetings that name nothing, and peers of release 0.2.0 |

An earlier run on real processes, without the limit for each region, also passed all 72, in up to 1.61 s.

**A roster that overtakes the members.** If its signer is unknown, it fails as `Missing` and is sent again with the chain. A partial device drops one that is no head there, even if the members on their way make it keep that subtree. So the sender forgets having sent these once the members are settled. Each case has a test.

## What is left

- **The list holds 48, and 12 of one region, however recent they are.** The fleet signs 5 removals an hour, which that covers for hours. If every roster of a surge dropped a member, 48 would be about a minute's, and the rest would wait for the heads as before.
- A meeting of 2 s on the poor link has room for about 20 removals.
- A peer of release 0.2.0 skips the names.
- [Bug 2454](../bugs/bug-2454-subkeys-are-named-again-and-again.md) stays open.
