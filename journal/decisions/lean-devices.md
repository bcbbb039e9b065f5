# Lean devices

**The problem.** A device's airtime carries about 110,000 facts a day, and a large disaster signs 200,000. In a model, whole devices then fell behind for good, and refused 71% of the questions about any team. [Partial devices](partial-devices.md) kept up, but refused 92%.
A partial device already held every admin, device and their revocations. All that it lacked for an answer about another team's members was that team's [heads](heads.md).

**The decision.** Every partial device keeps every head, and answers from them by the rule that existed. [The trust rules](../../docs/trust.md#other-scopes-teams-on-a-partial-device) have what is new, and [the protocol](../../docs/protocol.md#heads-with-a-partial-device) the messages. The rule was attacked on paper by an independent check before it was built.

## Options

| question | options | chosen |
| --- | --- | --- |
| Finding 70 changed heads among 2,500 | The existing pages list 45 KB each way, since every page differs. Tags of the asker's heads were built first: about 18 KB, by arithmetic. A sketch and the pages of what is left take 17.6 KB with the 72 facts themselves | The sketch. The tags were taken out |
| An idle meeting | Folding the heads into `Everything` costs no byte, but any changed head anywhere would end that shortcut, and an earlier release would never match | A fingerprint of its own, 22 bytes, if it is cached |
| When a partial device is a witness for heads | A bit in memory would end with each restart, so a camp that reboots would refuse. A word that is dated from a device that keeps the scope needs an age for each scope and page | One bit in the manifest, cleared by any catching up |
| A subtree whose heads are too many to list | They would stop travelling, and phones would vouch for each other's old ones for ever. Passing on the word "unlisted" would let one stolen tablet silence the network | A sample travels that overflows the receiver's own list |
| Whether a whole device counts a phone's heads for all teams | It was built, and is as sound. But it changed what whole devices answer, and five tests of that | No. It is one line in `support_for_team` |
| An operator's roster of another scope | Dropping it left a yes for a member whose removal had just been imported. `stored` would confirm a fact that is never passed on once a higher one comes | It is taken if it is a head, and reported as `not_kept` |
| Allowances elsewhere | Those of its own scopes would let any stolen admin put 600 MB on every phone | A whole device's, for admins |

**Not built: the next version down.** Below a conflict at the top, a phone would have to know that it holds all versions down to the one in force. Its witnesses are mostly phones, which do not know that either. So it refuses until an admin signs above the conflict. A signer's revocation needs no such step, since every other signer's head is held.

## Measured

Real daemons on loopback, a release build without link-time optimisation, 3 million facts, and a phone that keeps the busiest region. Figures are medians of four to six meetings of one run, on cores with a load of 60 to 120. So the processor times are upper bounds. No run was alternated with release 0.2.0.

| new facts in the network | facts that cross | bytes | the phone's ms; the whole device's |
| --- | --- | --- | --- |
| none, the phone dials; it is dialed | 0 | 2,612; 2,482 | 6; 9 |
| none, but a roster has come since the last meeting | 0 | 2,932 | |
| 222, as at 20,000 a day | 72 | 17,700 | 42; 69 |
| 2,222, as at 200,000 a day | 610 | 104,200 | 168; 290 to 480 |
| the same from a phone of another region | 517 | 106,800 | 207; 225 |

- A phone whose only witness was another region's phone gave the whole device's roster for all 2,500 teams, and allowed 500 of 500 members.
- It takes 96.9 MB, or 147 MB with the ballast. Thirty meetings of the surge added 6.2 MB, which makes 19 MB a day. A compaction of 11 s of processor time then gave back 6.0 of the 7.8 MB that it had gained by then.
- A cold start reads 1.7 MiB until it is ready, and 5.8 MiB until it is idle. Its first meeting, with another region's phone, reads 40 MiB more.
- A thief's 400,000 invented teams left under 41,000 rosters and 8 MB of them on a phone, in a test. Other teams were answered after one meeting of 3 s.

## The simulator

`--partial` already asked about every team. Its judge now also demands an answer about other scopes' rosters unless the top is in conflict, and that every head arrives. It allows another scope's roster only if that was its chain's highest when it came.

In seeds 0 to 899, partial devices gave 398,817 answers about other scopes' teams, and no seed failed. They refused another scope's roster 438 times for a conflict, in a fleet that signs few versions. Limit H gave one yes, which they would have given before too, and none about another scope's team.

Six planted bugs were each caught within 17 seeds. A seventh, a witness that has not caught up on heads, was not caught in 100 s of seeds, since that fleet has no upgraded stores. A test of the library catches it.
The judge's first version demanded the very fact, and failed seed 251, where one signer had signed the same list twice. It now takes either.

**Limit H** now also reaches other scopes' teams. Honest members join with fresh keys, so no honest pair causes it. But an honest sponsor that keeps only some scopes can be tricked into it, by a request with a key that was revoked as a subkey elsewhere. That holder could as well have asked with a fresh key. No device can tell the two apart, so the only refusal would be of every new key.

## What the runs found

- Heads waited for the members, or for 128,000 bytes. Beside a thief's revocations, another scope's removal did not cross in 9 of 23 meetings of a real fleet. They now wait for 8,000 bytes.
- The daemon frees its caches when idle, so every meeting read all heads again, for 0.2 s. That list now stays.
- Two regions' phones [name their revoked subkeys](../bugs/bug-2454-subkeys-are-named-again-and-again.md), in 173 KB, which kept heads off a weak link. Those names now wait.
- A weak link was cut before the same pages each time. Each meeting now draws its first page.

## The list of heads

Walking all admins took a fifth of the phone's time in a meeting, and up to three quarters of a whole device's. Most of that went to looking up the changed signers again. A view now notes where its last 2,048 rosters lie, and the list is updated from those alone.

These are the processor's ms in runs that alternate, in development builds at a load of 200 to 300. Each is the median of three or five meetings. The last run had no facts left.

| new facts in the network | the whole device: before; after | the phone: before; after |
| --- | --- | --- |
| 222 | 50, 48, 70; 32, 32, 45 | 32, 45, 51; 34, 33, 41 |
| 2,222 | 282, 283, 355; 177, 192 | 129, 156, 212; 133, 152 |

The phone's gain in the surge is within the noise. Noting the rosters' versions in memory that all views share would save the reads too, but a commit that fails leaves its notes there.

## What is left

- Replaced heads stay until someone runs `compact`. An automatic one would cut meetings, stop answers until the next, and drop cut-off facts unasked. After about five months of such a surge without one, another region's allowance would be used up on a phone.
- The first meeting after a start, a new admin, a revoked one or a signer's first roster for a team walks all admins again, in up to 0.2 s.
- Removals go first only among the pages that have been asked for. A fleet of 2,000 at 200,000 facts a day, on saturated cores and before the corrections above, had 44% of them on time. Naming other scopes' removals as news was not tried.
- Two regions' phones still name their revoked subkeys in each meeting, for 173 KB and 0.1 s. Sorted names of 4 bytes would take about a quarter of the bytes, and as long. Remembering each region's names, and checking new subkeys against them, would leave only the changes, for 1.5 MB. Neither was built.
- A peer of release 0.2.0 gives no heads. As the leader it asks and names news only within the kept scopes. A partial leader could ask it only for whole histories, or for 2,500 spans. So a phone that has met one [refuses about other scopes until its next whole witness](uncompared-heads.md).
- A region that is full on whole devices does not look full to phones that meet only each other.
- [Bug 8903](../bugs/bug-8903-a-phone-that-is-dialed-asks-span-by-span.md) stays. A partial leader could send one fingerprint for each group of kept spans, and ask only about the groups that differ.
