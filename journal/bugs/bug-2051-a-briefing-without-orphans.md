# Bug 2051: a briefed device trusted a revoked device

Status: fixed

**Found by** an independent check of earlier leads. **Fixed.** The first fix missed [bug 2451](bug-2451-an-early-round-without-room.md), and bred two more: see the cost.

A tablet had two sponsors. The first revoked it, and was then revoked herself. A depot that knew both revocations briefed a new phone in a short meeting. The phone then met the second sponsor, who had not heard, and allowed the tablet.

**Cause.** At the depot that revocation is an orphan. A briefing waited only for the marks, and orphans crossed only once all else had.

**Fix.** The first briefing also needs the briefer's orphans: equal `Held`, or a finished round. To wait for the usual round would end all briefings, so the two hold an early one once tier 0 is agreed (`Early`). It comes on top of the usual two, which still see the signers that cross later.

| option | outcome |
| --- | --- |
| Spend the first usual round early | Not built. No round would be left for what changes during the last one |
| Count only enrollments that a key above has been shown | Not built. It still says yes if the second sponsor is itself above the phone. And a position in the log cannot tell what was shown, since a briefing covers only the own team's enrollments |
| Send only the orphans of admins and devices | Not built. A briefer that holds no enrollment of a key cannot tell its role |

**Test.** `its_briefing_brings_the_revocation_of_a_device_whose_sponsor_has_fallen`.

**Cost.** The orphans cross before other witnesses count, within the bounds of limit D: by arithmetic about 1 MB for 4,096. A thief's 5,000 made it 8 to 10 short meetings instead of one: [bug 2453](bug-2453-a-thiefs-orphans-delay-briefings.md).
A sponsor of release 0.2.0 knows no early round. If its orphans differ from the new device's, it briefs it only in a meeting that gets as far as the usual round. They differ in nearly every fleet: [bug 2452](bug-2452-a-sponsor-of-0-2-0-does-not-brief.md). A device that 0.2.0 has briefed stays briefed.
