# Bug 4373: the simulator blames five sound devices

Status: fixed

**Found by** [the last 100,000 seeds](../checks/the-last-100000-seeds.md), which has the stories. **Fixed.** All five still failed on `2d3048cc`, and pass there with only these changes.

| seed | what the simulator does now | what bounds it |
| --- | --- | --- |
| 1800042861 | A failed provisioning promises no pending notice, as it promised no valid fact | Only that snapshot's, and only at the first reading |
| 1800098814 | After a flood that passes its share of the home, some of its revocations may be out of force (limit A) | Their number is worked out from the bytes: 136 here, where 129 are. Each of their keys is now asked about, and a yes fails the seed |
| 1800063780 | A repair may bring back a record from a failed compaction's old log | Only after damage, for a fact that a compaction was seen to drop, and with the payer that it had then |
| 1800046810 | The only witness may have had earlier meetings too (limit B) | All that count are with that one key, each had a liar, and the last is the one that was taken back |
| 1800037119 | The period passes for an unconfirmed device too | Once, only for a refusal as `FactAwaited`, and everything is then judged again |

The first account of 1800098814 spoke of two revocations that were left out. On `2d3048cc` we counted 129, and the device refuses about all. A first bound went by the cheapest revocation in the call, and would have allowed 680.

**Test.** `sound_fleets_that_the_judges_once_blamed`. Like all seeds, their stories change with the code.
