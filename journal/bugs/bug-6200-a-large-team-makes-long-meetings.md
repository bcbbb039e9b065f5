# Bug 6200: a large team that was enrolled from above makes a partial device's meetings long

Status: open (cost). If a root or a coordinator has herself enrolled hundreds of devices in the scopes that a partial phone keeps, the phone's meetings become long. A meeting that brings any news takes 400 bytes for each of those devices if the phone is the one that is called, or if that sponsor has enrolled as many devices elsewhere. With over a thousand devices it takes seconds. Let each team's own admin enroll its devices.

**Bred by** the fix of [bug 6204](bug-6204-a-large-team-made-a-phone-keep-the-network.md). Before it, such a phone kept the whole network, or its coordinator's whole region.

Each such device has two spans, and the leader asks about each alone. Each step of the meeting also goes through all spans, so the processor's time grows with their square. On real daemons, in a development build on a busy machine:

| devices | idle meeting | with one new fact | the phone's processor |
| --- | --- | --- | --- |
| 30 | 2.5 KB | 15 KB | 0.02 s |
| 300 | 2.5 KB | 122 KB | 0.7 s |
| 1,600 | 2.5 KB | 634 KB | 22 s |

Beyond 1,024 devices a new phone also needs a second meeting to catch up.

A fix would let one question cover all the kept spans in a range. That needs a new message, and was not built.

## What has been fixed since

- **A whole leader joins kept spans** across stretches in which it has nothing (`leader/pieces.rs`). That needs no new message. A phone that dials then gets one new fact beside 300 such devices in under 12 KB, where it took 122 KB. A partial leader cannot do so, and no span is joined across another member's facts.
- **Whether a span is agreed** took a walk through all the kept spans, several times for each message. That was 62% of the processor's time in a profile of the test with 1,200 devices. The agreed and the unkept spans are now also kept as one set, in which they join up.

The agreement is still written anew after each batch of messages, which was about a fifth of that profile. So the time still grows with the square, by a much smaller factor.

The marked test is `so_does_one_that_dials_if_other_teams_lie_between_its_own_members`. [Bug 8903](bug-8903-a-phone-that-is-dialed-asks-span-by-span.md) has newer figures, and a design that would end both.
