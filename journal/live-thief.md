# What one live thief costs the fleet

## The problem

In [fleet runs](harder-fleet.md), a stolen admin who is never revoked signs 200,000 facts, which fit its allowance. They took 68 to 82% of all airtime, and every meeting that had twice its floor and did not finish was beside them.
Traces of the messages, from 24 devices that met in virtual time, showed where such a meeting went.

| round trips | |
| --- | --- |
| 1 to 3.4 | No announced sketch could be decoded, so each side named 256 keys, nearly all junk: 5 KB with the pushed ones. The first questions waited for that |
| 4 to 9 | The leader searched the first two tiers down to the thief, and asked about both own teams apart. It probed from the root: 19 KB in a meeting. Honest facts, whose difference was known, waited for that search |
| from 9 | Honest facts shared the link with the junk's sketches, and with all of the other direction |

## What changed

Every meeting found the same subtree again, though each device could have told where its latest revocations came from. So the two now swap a second sketch that leaves out such **crowds**, and the leader asks around them first. [The protocol](../docs/protocol.md#what-this-implementation-chooses) has the rule.
[The first design](floods.md) also set subtrees aside, but remembered them, believed its peers and left them out. A crowd is worked out anew for one meeting, and only waits for 64 KiB. A wrong one costs half a round trip before the names.

## Changed tests

- `meetings-0.1.0.json` was recorded again with the program of that release, since the handshake has a new feature bit. Its scenes are the same.
- `huge-facts-overdue` and `own-revocation` now meet the limit for honest facts (1.95 and 0.58 s, from 5.1 and 2.6), and are off the list of known misses.
