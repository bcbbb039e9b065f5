# Bug 9900: a depot of release 0.2.0 keeps another region's removal to itself

Status: open (wrong yes). It takes a fleet in which some devices still run 0.2.0. A partial device finishes a meeting with such a device, which holds the removal of a member in a scope that one of them does not keep. The partial device does not get that roster, and allows the member until it meets a holder of this release, or its last such witness's period ends. Upgrade depots and drivers before any device with `keep`.

**Found by** [an independent check](../checks/check-of-lean-and-the-stream.md). In a fleet of 13 devices, two of them old, it was 9 of 4,200 answers about other regions' teams.

A partial device gets other scopes' rosters only by comparing heads, and release 0.2.0 does not compare those with a partial peer. So the meeting is reported as `partial` with nothing unsettled, and leaves the agreement with an earlier witness standing. The answer names that witness, and its age is true.
A whole device would deny the member after the same meeting. A partial device of 0.2.0 refused every such question. Revocations are not affected.
A partial device that has met only such peers refuses about other scopes' teams as `not_agreed`. That advises a longer meeting, which does not help.

| option | what it costs |
| --- | --- |
| End the answers about other scopes after each meeting with an old peer | Each such meeting stops them until the next one with a new witness, so their share of the meetings is refused. Any stolen key can pose as an old peer, which breaks promise 11 |
| Fetch the old peer's recent rosters by its own protocol | Code that serves only old programs. It would bring what is recent, and still not show that nothing is missing |
| Upgrade depots and drivers first | Nothing, but it rests on the operators. It is advice, and no fix |

**Tests.** `test_its_removal_of_a_member_ends_the_yes_on_a_phone_of_another_region` is marked. The parts `regions` and `phones_mixed` of `scripts/check-promises` fail with it, and name it.
