# A yes needs agreement

## The problem

The first design had one clock: a device answered if a meeting had been complete lately. So a device that was a week behind refused everything for 72 meetings,
and a meeting that had stepped round a flood counted as complete enough, although a revocation lay in what it had skipped.

## The choice

A meeting leaves a set of agreed spans, with the witness and the time. A yes names the spans that it rests on: for a key, the slots down its chain; for a team, its rosters and the slots of all who could sign one.
A no needs nothing, since revocations are never taken back.

| option | why, or why not |
| --- | --- |
| One time for each subtree | Loses who vouched, so revoking a witness would have to void everything or nothing |
| Agreements on disk | A disk cannot prove that it is not an old copy |
| **The last 64 meetings' spans, in memory** | A revoked witness's agreements lapse, and older ones stand. The branch with the most loses one first, so a thief's keys push out only each other |

A new device doubts its first witness's own branch until somebody outside it confirms. Else a thief could catch it up and leave out its own revocation.
It follows that a further root can never be confirmed by meetings, since its first witness's branch is the whole network. It starts from a snapshot or a whole bundle.
That doubt proved too wide, and [now applies](honest-teams.md#who-needs-confirming) only to a device that has lost its past.

In `returning` and `returning-weak`, a device now answers for its own team, its peer's team and any member after one meeting of 3 s.

## Wrong answers that we found

All but the last have one root. A witness that knows a key to be revoked has no mark for it until it has a live enrollment. So the marks can agree, and the enrollment can cross afterwards.

| found by | the case | the rule now |
| --- | --- | --- |
| the simulator | The witness got the enrollment from a third device during the meeting | It sends the revocation for such enrollments too |
| an attack | The revocation was sent, but declined, and the slot still counted | A declined revocation takes back agreement on all slots of its key |
| an attack | What had been taken back stood in an earlier record of the same meeting | A meeting's record replaces its earlier ones |
| reading, after that | The mark's place was agreed in one meeting, and the enrollment in another | An enrollment counts only in an agreement that has its mark's place |
| an attack | The doubted branch's key had a second sponsor | Any chain that holds that key is doubted |

Mending the third showed that two of our own tests had passed only because of it. They were right, and the meeting gave up too much: it also gave up revocations that had only gone along with the declined one.

## What is left

The rule about a declined revocation went when [revocations came to prove themselves](revocations.md). [Later attacks](caps.md#the-attack) added others.

- An enrollment that arrives after its span was agreed counts as agreed.
- A device can catch up although its witness skipped a subtree that is full only there.
