# What one live thief costs the fleet

## The problem

In [fleet runs](harder-fleet.md), a stolen admin who is never revoked signs 200,000 facts, which fit its allowance. They took 68 to 82% of all airtime, and every meeting that had twice its floor and did not finish was beside them.
Traces of the messages, from 24 devices that met in virtual time, showed where such a meeting went.

| round trips | |
| --- | --- |
| 1 to 3.4 | No announced sketch could be decoded, so each side named 256 keys, nearly all junk: 5 KB with the pushed ones. The first questions waited for that |
| 4 to 9 | The leader searched the first two tiers down to the thief, and asked about both own teams apart. It probed from the root: 19 KB in a meeting. Honest facts, whose difference was known, waited for that search |
| from 9 | Honest facts shared the link with the junk's sketches, and with all of the other direction |

## What changed

Every meeting found the same subtree again, though each device could have told where its latest revocations came from. So the two now swap a second sketch that leaves out such **crowds**, and the leader asks around them first. [The protocol](meeting-choices.md) has the rule.
[The first design](floods.md) also set subtrees aside, but remembered them, believed its peers and left them out. A crowd is worked out anew for one meeting, and only waits for 64 KiB.

In virtual time, 24 devices had 400 meetings beside that flood, with one seed and no time for work:

| | before | asking around the crowds alone | and the second sketch |
| --- | --- | --- | --- |
| meetings with twice their floor that did not finish | 18 of 288 | 2 of 295 | 1 of 294 |
| round trips to revocation, slowest tenth: standard link; weak | 3.8; 4.7 | 4.4; 5.6 | 2.5; 2.7 |
| the median on the poor link | 3.8 | 2.9 | 2.9 |

The middle column was an accident: the new message was sent, and skipped as unknown, so no key was named either. It shows why the old messages are not enough: by `Ask` a revocation takes 3.5 round trips.

Real processes, one run each, on four cores of a machine that others kept busy:

    meetsync-lab fleet generate --devices 160 --hours 2 --facts 100000 --days-behind 0.25 --out fleet.jsonl
    meetsync-lab fleet run fleet.jsonl --out out --max-rate 8 --speed 40

| | before | after | after, with both floods taken out | target |
| --- | --- | --- | --- | --- |
| how busy the machine was, at the median | 68% | 99% | 99% | |
| meetings with twice their floor that finished | 95.5% | 99.5% | 100% | 99% |
| round trips for the slowest 1% of revocations | 8.65 | **6.65** | 2.46 | 3 |
| of the median of those, on the air | 1.4 | 1.3 | | |
| revocations no later than the ideal; cut-off devices aside | 96.0%; 100% | **95.7%**; 100% | 95.6%; 100% | 99.9%; 99.99% |
| the live flood's share of the airtime | 72% | **69%** | | |
| its airtime for each fact that crossed | 2.4 ms | 2.1 ms | | |
| processor time for each side of a meeting | 182 ms | **165 ms** | 48 ms | 40 ms |

An earlier build gave 99.5%, 6.61 and 169 ms. Both lack the mending of `other-revocation` below, and have other changes of the same day. The run without floods missed the check of answers (90.5%), probably because only a flooder's team is excused from it, and that admin is still revoked.

**So one such thief costs each device about 7 minutes of airtime, 80 s of a server's processor and 46 MB of facts,** if the whole flood goes on at that rate, which takes two days. It is paid once: meetings are as usual when all have it. The allowance bounds it, and a revocation ends it.

Two smaller gains came from profiles:

- The list of the latest revoked keys was copied and sorted by whole keys for each revocation: an eighth of a meeting's processor time beside this flood. It is now changed in place. That gain was not timed by itself.
- A refused carrier put all its marks in fair order, to name 6,000. At 3 million facts that took 1.14 s for both sides. Hashing each chain only once gave 0.72, and a lazy merge gives 0.39. The call still reads every mark, and takes 70 KB.

## What it costs

If the second sketch fails too, the names come later. The two worst saved floods have 100 honest revocations and over ten thieves, and so show that:

| case | round trips before | at first | now | honest facts, over six salts |
| --- | --- | --- | --- | --- |
| `other-revocation` | 1.9 | 5.0 | 1.8, with four teams' oldest keys pushed and half the probe | 2.3 s before, 1.1 now |
| `revocation-below-thief` | 3.6 | 5.7 | **5.6** (limit 60) | 2.7 to 4.1 s before, 1.8 to 4.1 now. Ten questions are refused after 3 s with five of the salts, and were with three |

A search of 290 trials found no wrong yes and no late revocation, which is weak evidence. A flood with under 257 revocations in any subtree, or none of members, is met as before, and so is a peer of 0.1.0.

## A ration, which was not kept

Only moving less junk in each meeting lowers its share of the airtime. The branch `tried/ration` ends a meeting after one slice of the crowds. Eight devices had 1,200 meetings in virtual time, and a flood of 40,000 facts had reached them all by the end:

| | no flood | no ration | ration |
| --- | --- | --- | --- |
| the flood's share of the airtime in the first 200 meetings | | 81% | 61% |
| meetings until they were as usual again | | 300 | about 1,200 |
| all airtime | 596 s | 1,229 s | 1,614 s |
| all processor time | 17 s | 74 s | 142 s |
| refusals to deny an unknown key, asked of both sides after each meeting | 0 | 57 | 298 |

Honest devices must come to hold the same facts, so a ration only puts bytes off, and each further meeting pays for the search again. Meanwhile meetings are not complete, and a device denies no unknown key without one in the period. A ration gains only if the thief is revoked soon.

| not built | why |
| --- | --- |
| A budget for each subtree and day | The same, for longer. It also slows one honest team's backlog, which nothing tells from a flood |
| A smaller allowance for members' enrollments | The thief would sign subkeys, and a full subtree stops denials until it is revoked |
| No crowds on slow links | By arithmetic the weak and poor links have a third of the meetings and move a tenth of the junk. But some devices have no other link |

## News for devices that are cut off, which was not built

All the late revocations but one or two were owed to the 15 devices below the revoked admin, or passed through them. Those already take the five in each announcement, and answer nothing whatever they hold.
A refuser could push them some dozens more. But in the ideal half of their news (161 of 318 pairs) comes from teammates, who refuse each other, so they would also have to verify a refused peer's pushed revocations. And the thief can make any number of keys that look just like them.
`a_peer_that_gets_no_meeting_cannot_have_a_bundle_of_junk_verified` forbids the first. The half that is left would not reach the target. In a fleet of 40,000 those devices are 0.04%.

## Changed tests

- `meetings-0.1.0.json` was recorded again with the program of that release, since the handshake has a new feature bit. Its scenes are the same.
- `huge-facts-overdue` and `own-revocation` now meet the limit for honest facts (1.95 and 0.58 s, from 5.1 and 2.6), and are off the list of known misses.
