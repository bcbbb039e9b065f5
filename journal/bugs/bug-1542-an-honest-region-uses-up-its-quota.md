# Bug 1542: an honest region's bad day uses up its quota of rounds

Status: open (stall). If a region revokes more than about 43 devices in a day, its quota of urgent calls is used up. Further revocations from that region can then take minutes to reach a team's other devices.

**Found by** [an independent check](../checks/check-of-the-radio.md). **Open.**

Sixty admins of one region each revoke a device, ten minutes apart. The 44th is the first that does not go to all at once. Most later ones wait for routine tries, which take about five minutes to reach a team, and six times that on a low battery.
The signer's own round, a new neighbour and a differing beacon still carry them at once. Two thieves below one coordinator bring that point forward for the rest of the region.

Sixty honest admins look like sixty that a stolen coordinator has made. A round costs each device of a team 24 meetings, so the 49 that a region can have already use what the target of 3,000 leaves. Counting long-standing keys apart would be a new rule, and a patient thief has those too.

Test, expected to fail: `each_of_a_regions_sixty_honest_revocations_in_ten_hours_goes_to_all_at_once`.

## A second look

A region's quota of 49 instead of 32 lets all sixty go at once. But a thief with five sponsors then causes 3,632 dials a day, and `a_thief_gets_few_rounds_and_delays_no_revocation_outside_its_subtree` allows 3,430.
A stolen coordinator causes 3,381 instead of 3,179, where a busy day with no thief has 2,591. That only moves the limit, at the battery's cost, so it was left.
