# Only accepted facts travel

## The problem

In the first design two devices reconciled every valid fact. A revoked thief's flood therefore stayed a difference for ever, and each meeting had to recognise it and step round it.
A thief could beat that recognition ([blind-spots](blind-spots.md)). Now the sums hold only what is live, so revoking a thief takes its flood out of them, and nothing has to be recognised.

That left two risky questions. Both are about work whose size a thief chooses.

## Where is a revocation filed?

Two devices may hold different revocations of one key, and a revocation may be cut off itself and still count. Its own id is therefore of no use for agreeing that a key is revoked.

| option | what is wrong with it |
| --- | --- |
| Under its author, like any fact | It lies in the thief's subtree, among the thief's junk. This is how the first design lost |
| One flat set of revoked keys | Junk revocations are spread evenly among real ones, and no subtree can be left out or given a share |
| A mark only beside the enrollment that it names | The thief revokes itself through a decoy enrollment. A device with only the honest enrollment then agrees on that slot, and says yes |
| **A mark beside every live enrollment of the key** | A key with 100,000 sponsors needs 100,000 marks |

We chose the last, and bounded its cost. These four were weighed on paper, and only the last was built.
The commit that revokes a key marks 8 slots. A meeting marks 256 more, and a step for each fact that it brings, and maintenance does the rest. A device is no witness until all are marked.
The revocation itself is in force at once, since no answer is read from a mark.

Measured with 3 million facts on a busy machine: a key with one sponsor and 100,000 enrollments costs 12 ms in all, since those are one slot. One with 100,000 sponsors is in force in 20 ms, and then costs the two devices 29 s of CPU in the background (one run).

**A wrong guess:** that maintenance alone would do. With 12 slots, the tier of marks never matched in the meeting that brought the revocation, and the device refused every question. The flood search found it.

## How does a dead subtree leave the sums?

| option | cost |
| --- | --- |
| Subtract every dead subtree at each query | Grows with the number of revoked keys: 10,000 range sums for each digest |
| Keep a stored sum for each dead subtree | Still one term each, and every late cut-off fact must update it |
| Rewrite the index when a key is revoked | The thief chooses how long its own revocation takes |
| **Subtract at first, then cancel in the background** | Only subtrees that died lately are subtracted. Maintenance adds an entry that cancels each item, 1,024 in a step |

Again only the last was built. With 10,000 revoked keys in 3 million facts it cost 1.06 times the CPU at start-up, 1.17 times for a meeting, 1.32 for a new fact and 1.12 for a question.
[The results](../results/second-design.md) have a quiet run.

## Four tiers

An address begins with its tier: marks of members, enrollments of members, marks of subkeys, and the rest. A device that returns after a week can then agree on all admins and devices in one question,
while 140,000 other facts still differ. Within a tier, every subtree is one range.

## What went wrong

- A fact that had waited for its enrollment became valid during a meeting, and was in nobody's sums. The meeting was called complete without it. Such consequences are now sent before the acknowledgement.
- A witness has no mark for a key until it has a live enrollment of it, though it knows the key to be revoked. Three wrong answers came from that; see [agreement](agreement.md).
