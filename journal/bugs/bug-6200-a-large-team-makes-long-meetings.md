# Bug 6200: a large team that was enrolled from above makes a partial device's meetings long

Status: open (cost). A root or a coordinator has herself enrolled hundreds of devices in the scopes that a phone keeps. Each meeting that brings any news then takes 400 bytes for each of them, and with over a thousand it takes tens of seconds. Let each team's own admin enroll its devices.

**Bred by** the fix of [bug 6204](bug-6204-a-large-team-made-a-phone-keep-the-network.md). Before it, such a phone kept the whole network, or its coordinator's whole region.

Each such device has two spans, and the leader asks about each alone. Each step of the meeting also goes through all spans, so the processor's time grows with their square. On real daemons, in a development build on a busy machine:

| devices | idle meeting | with one new fact | the phone's processor |
| --- | --- | --- | --- |
| 30 | 2.5 KB | 15 KB | 0.02 s |
| 300 | 2.5 KB | 122 KB | 0.7 s |
| 1,600 | 2.5 KB | 634 KB | 22 s |

Beyond 1,024 devices a new phone also needs a second meeting to catch up.

A fix would let one question cover all the kept spans in a range. That needs a new message, and was not built.
