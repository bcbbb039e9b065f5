# Bug 1540: a depot that cannot call is asked only after every neighbour

Status: fixed

**Found by** [an independent check](../checks/check-of-the-radio.md). **Fixed.**

A revocation is hurried by the device that has it. A depot cannot dial a phone behind a router, so its revocations wait until the phone asks, and that is a routine try. All addresses took turns at those.
On real daemons, a gateway with twelve teammates asked its metered depot after 4.3 times `meet_every`, which is 22 minutes instead of 5. With 200 addresses on the local network, a camp's or one thief's, that makes over five hours.

Metered, listed, announced and Bluetooth peers now take turns as four groups. The gateway asks within `meet_every` again, and makes no more tries than before.

| option | why not |
| --- | --- |
| a budget apart for listed peers | 864 more meetings a day, which a thief's day has no room for |
| prefer the peers that never call | The schedule hears of no callers, and every app would have to report them. So a depot that is listed beside twelve teammates, and is not metered, still takes its turn among them |

Test: `a_depot_that_cannot_call_is_asked_in_every_pause_however_many_neighbours_there_are`.
