# Bug 1751: a live flood of revocations slows the honest ones

Status: fixed

**Fixed** by [announcing around the crowds](../decisions/around-crowds.md), which also lists what thieves who enroll their keys in advance can still do. No answer was wrong, and nothing was lost. The rest of this file describes the bug as it was.

A stolen admin who is never revoked enrolls and revokes new keys. Its team then has two of an announcement's five places, and no announced sketch can be decoded.
An honest revocation that is not announced waits for [the second sketch](../decisions/live-thief.md), which takes about 3 round trips in all. The target is 3 for the slowest 1%.

Two real processes show it: four keys are in force after 2.9 round trips beside such junk, and after 1.1 beside as many honest facts.
On the quiet machines of [the run of 40,000](../decisions/whole-fleet.md#why-it-missed), the slowest 1% took 6.5 beside this flood, and 2.2% of the meetings with twice their floor did not finish.

| not built | why |
| --- | --- |
| one place for each team | it gains one key, and an honest team that revokes two loses by it |
| leave the crowds out of the announced sketch | it should save about a round trip. But the peer must be told what was left out, and release 0.1.0 would misread it |
| a larger announcement | an idle meeting has 4 bytes to spare |

Revoking the thief ends it. The test is `so_do_they_beside_a_live_flood`, on the simulated radio. To see it on real processes:

    meetsync-lab run journal/results/fleet/junk-on-both-sides.jsonl --out out
