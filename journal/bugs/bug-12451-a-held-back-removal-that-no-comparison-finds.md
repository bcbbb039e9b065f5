# Bug 12451: a held-back removal that the comparison of heads does not find

Status: open (wrong yes). **A removal that a very large full subtree had no room for.** A device notices the rosters that a peer holds back from a full subtree by comparing their highest rosters there. It can miss one if the subtree has over about 1,000 teams, or if the peer runs release 0.3.0 or earlier. After the allowance is raised, it can then allow a removed member until it meets a peer that holds the removal. After a raise, let the device finish a meeting with each peer that it met while the subtree was full.

**Found by** reading, during the fix of [bug 11912](bug-11912-a-sample-hides-a-held-back-removal.md), of which it is the rest.

**Cause.** The two sides compare 1,024 heads in each of eight subtrees. Those places are shared down the tree. A roster below a conflict is no head, and a partial device compares only what it keeps. In these cases, and in a meeting that is cut before the comparison ends, the device knows only what the peer's sample has brought.

**Not fixed.** Waiting in all of a subtree whose list was cut would rest on the peer's word, so any stolen tablet could stop that region after its raise. Comparing in pages would find it, at a cost that a thief could cause in every meeting.

**A failed attempt** ([patch](bug-12451-wait-where-both-lists-are-cut.patch)). The device waited in the whole subtree if the peer's list was cut and its *own* was too. That passes the marked test. But a tablet of another region that held nothing back then stopped all 1,100 teams after the raise, where today it stops none. A stolen one would never come back to end the wait, so one key would stop another region for a period.

No rule at the receiver can do better with these messages. In one history an honest peer holds a removal beyond its 1,024 names. In the other a stolen tablet holds none, and sends the same names. The same holds for a peer of release 0.3.0 and its sample. So a fix needs the peer to show more, and that release cannot.

The two could also compare 3,072 heads, which is more than a network of 2,500 teams has. That only moves the bound, and lets a thief add 16 KB to each meeting. [The search for keys](../decisions/searching-for-keys.md) does not carry over, since a roster does not prove that others are missing.

**Test.** `nor_do_more_heads_than_are_compared` in `meetings/same_facts/no_room/held_heads.rs` is marked.
