# Partial devices

**The problem.** A store takes 941 MB at 3 million facts, and 12 GB after five years. Nearly all of it is other teams' rosters and subkeys, which a phone never needs.

`keep` changes no sum and no verdict. It selects spans, a meeting leaves out the others, and an answer that would rest on those finds no agreement. A prototype and a model of 500 histories had shown which rules that needs.
They also ruled out fetching a visitor's team for one meeting: a removed member was then the only witness to his old roster, and got a wrong yes in 125 histories.

## What differs from the prototype

| | the prototype | now | why |
| --- | --- | --- | --- |
| on the wire | the spans | the scopes | Spans cost about 400 bytes in every meeting, and a new admin cost a further meeting. Both sides hold all members, so both can work them out |
| the feature bit | offered by all | only by partial devices | A whole device's handshake stays as it was, and so do the salts of all saved seeds. Three flood tests had failed for that alone |
| too many admins | the rest was not kept | their sponsor's whole subtree is kept | A cap that drops spans is a narrowing, and strands facts |
| an idle meeting | 3.7 KB, 230 ms | see below | One summary covers the common spans and the orphans, and a partial follower may send it first |
| `keep = []` | whole | whatever the store keeps | A slip in the config falls back to the default, which would have widened a phone for good |

What each step gained, in the bytes of an idle meeting in which a phone dials a whole device (2,496 between whole ones): the summary, 2,604; no fingerprint of the orphans before anything is agreed, and only one first question, 2,545; no fingerprint of the revoked keys in the follower's first flight, under 2,530.
What is left is one frame and half a round trip. Saving it would mean sending the scopes before the peer has proved its key.

**Allowances** grow with the rest of the store, which a partial device cannot see. A peer could tell it that size, but a thief could then say the largest. So it simply assumes the largest network of the contract, 15 GB, and needs no message or state.
The price is that a stolen tablet in a kept scope can fill 75 MB of a phone, where it fills 8 MB of a whole device today.

## Measured

Real daemons, 3 million facts, the standard link. The room for revocations adds 21 MB to each size.

| | whole | the busiest region | a usual team | the busiest team |
| --- | --- | --- | --- | --- |
| facts | 3,000,000 | 199,641 | 40,836 | 91,093 |
| disk | 941 MB | 74.6 MB | 25.4 MB | 40.8 MB |
| idle meeting with a whole device, dialing | 2,459 B, 57 ms | 2,505 B, 111 ms | 2,511 B, 109 ms | |
| the same, listening | | 2,459 B, 64 ms | 2,459 B, 58 ms | |
| its processor time, and the whole device's | 2.6, 2.1 ms | 3.8, 6.0 ms | 3.5, 3.4 ms | |

The times are of a development build on a busy machine. The target of 30 MB for a team is missed by those with more than about 15,000 facts of their own. Provisioning a region from a whole snapshot takes 41 s.

If the orphans differ for good, an idle meeting takes 4.3 to 4.9 KB and 240 ms. That was seen after the fall of a device that had revoked more subkeys than one signer has room for: those who had held its subkeys have all the revocations, and nobody else gets them (limit D).

## The simulator

The existing judges assume in many places that a meeting owes everything, and new draws would have shifted their seeds. So `--partial` is a fleet of its own, with one invariant: once all have agreed, no later answer may be one that the whole set of that time would change. It found two real faults before any release:

- **Seed 1207.** The search for the spans gave back what a subtree had not used of its budget. A revocation could then end an overflow, which narrowed what is kept and stranded an acknowledged roster. Revoked keys now count, and the budget is shared out in advance.
- **Seed 269.** A snapshot that was shared between two devices with the same `keep` also brought its source's own subtree. A revocation of a subkey there would have been neither a kept mark nor an orphan. Such a snapshot is now filtered.

Its own first version was wrong in four ways, and was changed:

- It took a subkey's enrollment for one that makes a subtree kept (seeds 19, 92).
- It missed a peer that caught up between link-up and the exchange (seeds 1339, 1476).
- It did not excuse `fact_awaited` after a full disk, on whole devices (seeds 205, 497).
- It narrowed `keep` while the manifest was lost too (seed 956). Nothing then says what the store has kept, which is limit C, and the narrowing goes through.

Seed 269 was at first taken for an overflow of the budget, which was a wrong guess.

Sixteen planted bugs each take away one rule, and each is caught within 500 seeds. Four were missed in 600 at first, since a wrong answer also needs a stale witness at the right moment.
The judge now also checks that a device which has caught up holds all that it keeps, and that one which has not answers for no other team.

## What a partial device holds and refuses

> **Superseded in part.** A partial device now also [holds every team's heads](lean-devices.md), and answers from them. Drivers need no longer be whole.

- It holds every admin and device of the network, and their revocations. Of the rest it holds its scopes' rosters, and all that the keys in them have signed. [Its own subtree is no exception](own-scope.md).
- It answers as a whole device would, or refuses with `not_kept`: about other teams, about a key that is unknown or cut off, and in place of a no if the roster lists a member from another scope. [Limit H](../../docs/promises.md#what-no-system-can-do) is the one exception.
- It is a witness only for what it keeps. So its meetings end as `partial`, only devices that keep no more catch up from it, and it signs no snapshot or whole bundle.
- It refuses other scopes' facts from its operator, but takes and carries any revocation. So fill it from a snapshot: a whole bundle would leave it every revocation there is.
- `provision --keep` takes only those scopes of a snapshot, and fails if the device already holds others. One finished meeting then catches it up.

A device of release 0.1.0 that dials a partial one reconciles all that this keeps. When it is dialed, only admins, devices and their revocations cross.

## Why drivers stay whole

**Drivers and depots must stay whole.** A roster travels only through devices that keep its scope, so whoever moves between camps has to carry them all. In a model of 40,000 devices, whole drivers (3%) were enough. With a random 10% whole instead, those fell further behind every day.
A depot serves teams from anywhere, and only a whole device can answer for them all, deny a stranger's key, sign a snapshot or catch another whole device up.
A whole device that meets only phones stays fresh for their scopes alone, so let it meet another whole one every day.
