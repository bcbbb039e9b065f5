# A new device answers early

**The problem.** With only the radio, a new phone needed about 1,800 meetings of 3 s to catch up on 3 million facts: nine days without an answer.

| option | outcome |
| --- | --- |
| Lift the wait, and rely on agreements alone | Less safe, as a prototype showed. A new device has no past to hold against a witness: one that met only a revoked tablet allowed another revoked key |
| Require a key above it at every start | Needs nothing on disk, but an app is killed many times a day, and the sponsor is not always there |
| Record one **briefing** by a key above it | Chosen. The device then knows what one that has been away since would know, about members and its own team |

The prototype kept the briefing in two small files. It is now a field of the manifest, and counts only while the store is the one that was made with the key.

The prototype missed three cases:

- The spans of a team's subkeys also hold every roster below the sponsor. A device that the only root had enrolled thus answered for any team, on any witness's word. The team is now checked by name too.
- The sponsor agrees only on the rosters from the version in force up. If that roster's signer falls, an older one comes into force, on which only some other witness has spoken. So the briefing has the version, and lapses below it.
- Its denials had the gap of a partial device: a key that looks cut off or unlisted may be a subkey that has not arrived. Both kinds of device now share that rule.

## Measured

Real daemons, 3 million facts, meetings of 3 s on the standard link, with the sponsor.

| meetings to a yes | for a member | for a subkey |
| --- | --- | --- |
| a usual team, dialing or listening | 1 | 2 |
| the busiest team | 1 dialing, 2 listening | more than 4 |

A full subtree of revoked members keeps the briefing from happening, since all of tier 0 must be agreed. The device then waits until it has caught up, as before.
No existing test was restated. [Partial devices](partial-devices.md#the-simulator) has the planted bugs.

## What a briefed device answers

A new device catches up in the same way, but need not wait for that. Once its sponsor, or another key above it, has agreed with it in one meeting on all revoked admins and devices and on its team, it is **briefed**.
From then on, any witness lets it answer about admins, devices and its own team, and about the team's subkeys once the sponsor has also agreed on the revoked ones. Until it has caught up it refuses the rest, is no witness, signs nothing as an admin, and follows no handover.
