# Bug 1541: on Bluetooth, a distant thief's revocations pass the quota

Status: open (stall). A thief who keeps signing revocations can make a team's devices meet over Bluetooth about three times as often as their budget intends, even from far away. Revoke the stolen key.

**Found by** [an independent check](../checks/check-of-the-radio.md). **Open.**

A beacon is sealed anew every few minutes, with the marks of that moment, and each neighbour whose marks differ dials it outside any budget. Past its quota a thief's revocations spread slowly, so the marks nearly always differ. The thief need not be in range.

Thirteen devices had real meetings on a virtual clock, and the last two of four hours were counted. For each device and day:

| | meetings | MB |
| --- | --- | --- |
| no thief | 1,728 | 4 |
| one of them gets a thief's revocation every 5 minutes | 8,706 | 21 |
| every 10 s | 9,851 | 32 |
| no thief, and no beacon is heard with the addresses | 9,592 | 23 |

So it is bounded, at about three times the target of 3,000.

A beacon does not say whose revocation differs. A budget for such tries would thus let a thief hold up an honest carrier who passes by, which is worse. Beacons with the marks of the last round would stay apart, since devices have their rounds at different times.

Test, expected to fail: `a_thiefs_revocations_do_not_make_a_team_meet_at_every_new_beacon`.

## A second look

It was left. The dial that costs these meetings is the one that meets a passing carrier, which `neighbours_that_change_their_addresses_are_within_the_budget_unless_their_revocations_differ` demands. To tell them apart, the beacon must change.

## Measured

The budget was then built: a differing beacon waits for a routine try, like an equal one. Two teams of 13 had real meetings on a virtual clock, and the second hour was counted.
Then, 30 times, a device with a new revocation was in range of one of the other team for 10 s.

| | meetings a day | MB | the revocation crossed |
| --- | --- | --- | --- |
| today, with no thief | 1,728 | 4 | 30 |
| today, with a thief's revocation every 5 minutes | 8,811 | 22 | 30 |
| the budget, with that thief | 1,925 | 5 | **1** |
| the budget, with no thief | 1,728 | 4 | **0** |

It meets the target and loses the carriers. A separate budget for differing beacons was not tried.
