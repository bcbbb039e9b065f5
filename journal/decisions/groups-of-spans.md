# A meeting with a partial device compares groups of kept spans

**The problem.** Each key that was enrolled from above a kept scope has two spans of its own, with other scopes' items between them. The leader asked about each, so one new fact cost a phone 400 bytes for each such key ([8903](../bugs/bug-8903-a-phone-that-is-dialed-asks-span-by-span.md), [6200](../bugs/bug-6200-a-large-team-makes-long-meetings.md)).

**The decision.** The leader divides the kept spans of a range into up to 32 groups, and sends one fingerprint for each. The groups that are the same are agreed. The others are divided again, until they have at most eight spans, which are then asked about as before. [The protocol](../../docs/protocol.md#partial-devices) has the message.

| one new fact, beside so many devices | 300 | 1,600 |
| --- | --- | --- |
| a question for each span, the phone is dialed | 127 KB | 664 KB |
| a whole leader joins spans where it has nothing between them, the phone dials | 42 KB | 207 KB |
| groups, the phone is dialed | 7.0 KB | 8.0 KB |
| groups, the phone dials | 6.4 KB | 7.5 KB |

- **A fingerprint covers the list of the group's spans too,** and only those are agreed. The two sides may keep different spans until the members are settled. A group that matched before then covers no span that appears later.
- **One sketch over all kept spans** was not built. It would save round trips, but every later step of the search takes one range of addresses.
- **The follower offers it,** and only beyond 32 spans. So a usual meeting has no byte more, and no feature bit is needed.
- **A follower sums each kept span about eight times at most,** and then calls every group different. So a stolen leader can ask for no more work than that.

**What is left.** The bytes grow with the logarithm of the keys, but the sums still take one lookup for each kept span, as the first fingerprint of a meeting does. Where every group differs, as for a new phone, the levels of groups cost up to three round trips and save nothing.
