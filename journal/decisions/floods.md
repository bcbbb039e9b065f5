# Floods

> **Superseded.** This is the first design, which tried to recognise floods. For what replaced it, see [accepted-facts](accepted-facts.md), [one-reconciler](one-reconciler.md), [allowances](allowances.md) and [agreement](agreement.md).

## The problem

A stolen key signs a million valid facts. They jam any sketch of the whole store, they are hours of airtime, and if they are
revocations they are in the urgent class. Honest facts must cross as if they were not there.

## What was built

The store can sum "everything but these lanes" at a fixed cost (`storage.md`), so once a flood is **named**, a meeting is the usual
meeting. The work is in naming it, in three ways, fastest first:

| how | cost | finds |
| --- | --- | --- |
| remembered from an earlier meeting, if both sides still find it plausible ([bug 25](faults.md#bugs-found)) | nothing | all but the first time |
| the holder looks at its own urgent section, where honest lanes are tiny | half a round trip or one | floods of revocations |
| the listener descends the tree, comparing tallies | a round trip for each level | any, with equal counts too |

Inside a flood, a sketch is useless, so the sender **offers** revoked keys, those held longest first, and the receiver picks the
ones that it knows. A revoked flooder's accepted revocations are found through an index of keys that two lanes share, without
reading the junk.

## What each attempt measured

Single runs on a busy machine, of `scenarios/floods.jsonl`, `scenarios/harder-floods.jsonl` and `scenarios/week-behind.jsonl`.

| what went wrong | how it showed | what was done |
| --- | --- | --- |
| Floods were found one section after another, with a new round after each | five flooders: the honest facts took 1,875 ms and the round never closed | all sections are scouted at once (`61a6112`): 1,310 ms |
| A flood of 500 was under every threshold, so its revocations went as urgent, bounced for want of their enrollments, and came again with their whole ancestry | 237 KB for 472 facts; cut | crowded lanes are looked for before decoding, and only a few retries may be lavish: 130 KB for 814 facts; complete |
| Two flooders were each other's only siblings in the urgent section, so neither stood out | honest facts took 1,684 ms | lanes with nothing in a section count as siblings: 703 ms |
| **Honest regions were taken for floods.** Small lanes cross first, so the last regions of a week's backlog had no busy sibling left | a cut meeting moved 1,400 facts instead of 2,500, and a coordinator would have been named | a lane's history explains a backlog of up to half its size (`2aa661b`) |
| A revoked flooder's revocation of a key whose second enrollment only the *other* side held | 1,202 ms | an enrollment that comes without its key's revocation is answered with it at once: 665 ms, and 432 ms with less in flight |
| Junk revocations used up their sponsor's share, and honest rosters of that region went last | 1,146 ms | a key and its sponsor have separate shares, and the revocation of a key that the peer holds is never held back |
| **A liar's flood was remembered.** One trusted peer named every region; later backlogs there were then set aside as floods, used up the cap, and the hint spread | found by reading; `tests/thieves/theft_stays_local/liars.rs` shows 0 facts moved | a remembered lane is set aside only if its backlog is again beyond its history, and counts against the cap only once it has grown so (`ad5d2a7`) |

The hard parts were telling the end of an honest catching up from a flood, and not believing peers.

## Floods that fit in a sketch

We had written here that the threshold hardly matters, since a small flood crosses in a second or two, after the others' share.
That was wrong. The honest facts did cross first, but **a device becomes fresh only when a round closes**, and that waited for the
flood. With 1,000 junk facts and 300 honest ones, a meeting of 2 s left both sides stale. With 1,000,000 it did not.

| option | |
| --- | --- |
| descend whenever more than 512 facts differ | not built: two or three more round trips in every large honest meeting |
| scout beside the transfer | not built: the junk has been asked for by then, and the round waits for it |
| **the sender sifts the facts that it knows to be missing** | it has their exact lanes, so an honest meeting pays no round trip. The dialer needs one new message, `Withheld` |

Sifting alone took the stale answers of `scenarios/small-floods.jsonl` from 5 of 48 to 3. The rest went once descents divided a region
from a backlog of 512, not 1,000. At `6bb57d7` and `35f8c4c` in turn, three runs each on an idle machine:

| | before | after |
| --- | --- | --- |
| stale after 2 s, of 48 | 5, 5, 5 | **0, 0, 0** |
| slowest time for the honest facts, ms | 1,203, 1,202, 1,203 | 846, 835, 853 |
| the whole flood crossed in those 2 s, of 48 | 29, 29, 29 | 21, 21, 21 |
| `week-behind`: facts in a cut meeting, median | 1,921, 1,952, 1,943 | 1,939, 1,928, 1,933 |
| the same, in its best meeting | 2,723, 2,707, 2,705 | 2,576, 2,579, 2,568 |

So the price is a later end to the flood itself, and 5% of a backlog's best meeting. Below 512 facts, or in a shorter meeting, the gap remains.

## Where this departs from the design

- "A backlog far beyond its siblings'" is not enough, for the reason in bold above. The lane's own history is weighed too.
- A key's **own facts** can be set aside without the lanes below it. An admin's flood of rosters then does not hold up its team.
- A lane of a revoked key is left behind only if this meeting finds it to be a flood. An honest admin's last few facts still cross.

## Limits

- A trusted peer can claim an unfinished flood, and so make a device refuse that admin's team questions until its next meeting
  with someone else. The device cannot tell that from a real flood whose first fact has not come yet.
- An honest backlog of more than half a lane's history, in one lane alone, is called a flood. It crosses last, but it crosses.
- Pieces of a flood that crossed before the flooder was revoked are too small to be floods, so they travel on as cut-off facts do.
  In a run of 2,000 devices the average one ended with 955 of the million.
- Only 32 floods are set aside at once. Any more get their fair share of airtime.
