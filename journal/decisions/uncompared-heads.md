# A partial device after a peer that compares no heads

**The problem.** [Bug 9900](../bugs/bug-9900-an-old-depot-keeps-a-removal-to-itself.md): a phone finished a meeting with a depot of release 0.2.0 that held another region's removal, and went on allowing that member from an earlier witness. A whole device would have said no.

**The decision.** After such a peer, the phone refuses about other scopes' teams until it has a later witness that keeps them. [The trust rules](../../docs/trust.md#other-scopes-teams-on-a-partial-device) have the details. The manifest holds one subtree for it, the narrowest around all such peers, so no list can overflow and one revocation ends a thief's wait.

## Getting the rosters instead

Only that would give a whole device's answer in every case. None of these was built. The sizes are arithmetic.

| option | why not |
| --- | --- |
| Ask about the span above each head | 0.2.0 answers any question, but the spans are not neighbours. 2,500 teams take about 5,000 questions and 700 KB in each meeting, which is 6 s of the standard link. Only the side that was dialed can ask |
| Pose as a whole device when dialing | The old peer would count the phone as a witness for all scopes, and would never stop asking about the history that the phone lacks |
| Compare fingerprints, to learn that nothing has changed | They cover subkeys and history, which the phone lacks, and which change all the time |
| Take the old peer's news | It names only its latest few items, only in the scopes that both keep, and shows nothing about the rest |

## When the refusal ends

The figures come from replaying the meetings of `fleet generate --devices 4000 --earlier 0.1 --new 0.005 --partial-regions 2`, with no processes. Every meeting with an old peer counts, and so does every later one of 3 s. Partial devices get 7.6% of the questions there.

| it ends | partial devices' questions about other teams that are refused, in half an hour; in four hours | the same, of all devices' | |
| --- | --- | --- | --- |
| with any later witness | 12%; 13% | 0.9%; 1.0% | Two phones that have met the same old driver would end each other's refusal, and both say yes again |
| **with a later whole witness** | 22%; 25% | 1.7%; 1.9% | Chosen. Each answer is then what the phone would say with all the facts of its last whole peer |
| after a whole period | 34%; 61% | 2.6%; 4.7% | It tends to all of them, and a phone one meeting further on still differs from a whole device |

We first guessed 10% of the phones' questions, but most of a phone's meetings are with other phones. **So a fleet with both partial devices and a tenth on 0.2.0 misses the 99.5% of its sixth check,** under each of these rules. A fleet with only one of the two loses nothing, and release 0.2.0 refused all these questions.

A cut meeting counts too, since a whole device may have got the removal in it. So does a peer that vouches for nothing. The wait ends after one period, as that for a lost roster does, or a camp with no whole device would never answer again.

## What is left

- The phone carries none of the old peer's rosters, so the rest of bug 9900 stays open.
- A thief can [pose as an old peer](../bugs/bug-10000-a-thief-poses-as-an-old-peer.md).
- The wait is lost only with both folders, or if neither can rename a file. [Bug 10801](../bugs/bug-10801-a-wait-that-was-never-written.md) says how it outlasts the manifest.
