# Origins, filings and closings in place of orphans

**Rejected.** Bugs [13](../bugs/bug-13-revocations-left-behind.md), [146](../bugs/bug-146-a-large-dead-subtree.md) and [481](../bugs/bug-481-a-revoked-thief-plants-revocations.md) stay open. Everything below comes from models and from reading. Nothing was built.

## The problem

An orphan is the revocation of a key that has no live enrollment. A revoked thief can sign any number of them, so only a bounded number travel. If a sponsor enrolls such a key again, and its revocation was among those left behind, the key gets a yes.

The harmful case needs no thief as the sponsor. A leaving admin revokes a tablet that her successor has just taken over, and is then revoked herself. Her successor's enrollment is honest, in scope and seen by its signer, so no rule about listings can tell it from a good one.

## The design

It aimed at one invariant: a revocation stops travelling only when its key can never get a yes again on an honest sponsor's word.

1. A key's **origin** is the chain of its first enrollment. A revocation is **filed** under that origin in the index, and stays filed when the chain is cut off. The ordinary reconciler carries it.
2. A **closing** is a revocation that also ends every key whose origin lies below. Only a closing stops a revoked thief's filings from spreading.
3. Whoever enrolls a key a second time signs its origin along with it.

It would have deleted about 4,120 lines and added about 2,150, over two releases.

Its author's model played handovers, second sponsors, partial devices, wipes, compactions and floods. A world is *exposed* if a device has finished a meeting with a holder of the revocation, and an honest sponsor's enrollment would still give the yes.

| | worlds | exposed | of those, with no thief | a harmful yes happened |
| --- | --- | --- | --- | --- |
| today's orphans, with tiny caps | 1,000 | 307 | 48 | 12 |
| rules on listings and links only | 1,000 | 854 | 227 | 163 |
| those, and filing beside rosters | 1,000 | 849 | 219 | 157 |
| the design | 3,000 | 7 | 0 | 0 |

## Why it failed its review

1. **A thief can leave the origin out.** Enrollments are frozen, so the origin must be a second fact. The stolen tablet shows its successor's enrollment alone, and looks new. The model had hidden this by making the origin a field. With that corrected, 30 worlds in 1,000 are exposed, and not 3.
2. **A closing gives a thief new power.** A coordinator who left two handovers ago can close herself, and so end a tablet that was enrolled after she left.
3. **Revoking a stolen admin stops being enough.** Up to 64 MB of her junk goes on spreading until somebody closes her, against 0.8 to 5 MB today. The closing also ends the keys that a deputy has saved. Honest keys were refused in 113 of 1,000 worlds.
4. **A device that remembers an overflow never answers for those keys again,** which breaks promise 10.
5. **A closing has no format.** Revocations are frozen, and a fact of an unknown kind falls with its signer.

## Five smaller changes

These ran in the same 1,000 worlds, with the notices that handovers already sign.

| | exposed | with no thief | harmful yes | junk that reaches new devices |
| --- | --- | --- | --- | --- |
| today, with rooms of 4 | 312 | 49 | 12 | 4,972 |
| the revoker signs notices | 292 | 46 | 13 | 4,873 |
| and signs for late orphans too | 241 | 41 | 15 | 4,839 |
| subkeys have bounds of their own | 311 | 49 | 10 | 5,046 |
| any holder signs notices | 115 | 15 | 8 | 26,225 |
| rooms of 16 | 153 | 0 | 7 | 17,108 |

None ends the cases. The revoker's notices use up the signer's room, and break one honest scene. Letting any holder sign puts junk under honest keys. The exposures with no thief vanish with rooms of 16, and real rooms hold 256.

## What it costs to leave the bugs open

Gossip heals them. Once the new enrollment reaches any holder of the revocation, that revocation has a live enrollment again, and spreads like any other.

A model played the lab's contacts for 40,000 devices with an orphan that never crosses. The figures are medians of 60 trials, with the worst in brackets.

| case | device-hours of yes | with the design | hours until under 1% say yes |
| --- | --- | --- | --- |
| any ordinary theft | 93,000 | the same | 4.6 (6.1) |
| the successor is in the carrier's camp | 18,000 | 10 | 4.6 (6.9) |
| the successor is elsewhere | 83,000 | 9,500 | 6.9 (7.9) |

So the rare case costs about as much as one ordinary theft. An isolated depot waits longer.
