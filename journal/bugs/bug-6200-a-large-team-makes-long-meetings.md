# Bug 6200: a large team that was enrolled from above makes a partial device's meetings long

Status: fixed.

**Bred by** the fix of [bug 6204](bug-6204-a-large-team-made-a-phone-keep-the-network.md). Before it, such a phone kept the whole network, or its coordinator's whole region.

Each such device has two spans, and the leader asks about each alone. Each step of the meeting also goes through all spans, so the processor's time grows with their square. On real daemons, in a development build on a busy machine:

| devices | idle meeting | with one new fact | the phone's processor |
| --- | --- | --- | --- |
| 30 | 2.5 KB | 15 KB | 0.02 s |
| 300 | 2.5 KB | 122 KB | 0.7 s |
| 1,600 | 2.5 KB | 634 KB | 22 s |

Beyond 1,024 devices a new phone also needs a second meeting to catch up.

## A first attempt

- **A whole leader joins kept spans** across stretches in which it has nothing (`leader/pieces.rs`). That needs no new message. A phone that dials then gets one new fact beside 300 such devices in under 12 KB, where it took 122 KB. A partial leader cannot do so, and no span is joined across another member's facts.
- **Whether a span is agreed** took a walk through all the kept spans, several times for each message. That was 62% of the processor's time in a profile of the test with 1,200 devices. The agreed and the unkept spans are now also kept as one set, in which they join up.

## The fix

[Groups of kept spans](../decisions/groups-of-spans.md) are compared by one fingerprint each. [Bug 8903](bug-8903-a-phone-that-is-dialed-asks-span-by-span.md) has the figures and the cost. The test is `so_does_one_that_dials_if_other_teams_lie_between_its_own_members`, which was marked.
