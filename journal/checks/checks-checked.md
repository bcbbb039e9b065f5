# An independent check of what the other checks changed

The last checks mended what they found, and changed some judges. Somebody who wrote none of that read it, and tried parts on real daemons, with no load.

## What broke

- [1582](../bugs/bug-1582-a-witness-beyond-its-scopes.md), open: the fix of bug 1500 leaves a wrong yes on a partial device's peer.
- [1581](../bugs/bug-1581-a-thief-has-an-honest-team-listed.md), open: the fix of bug 1521 lets a thief take one team's date for a period.
- [1580](../bugs/bug-1580-a-moved-second-copy-and-a-lost-store.md), open, and the loss in a `provision` of bug 1503, now have marked tests.
- `never_restored = "~/kept"` named a folder inside the device's own, which a backup brings back. No path in the config is expanded, so it is now a mistake like any other: the daemon does not start, and a command warns. The bindings still take a path as it is.

## A rebooted coordinator's bulletin

Eight stories were played with the fix of bug 1521, and with it taken out. The coordinator's disk was mounted anew and lacked the revocation, which is all that it can see of an image. Subtrees were full by an allowance of one byte.

| after the boot | before the fix | now |
| --- | --- | --- |
| It meets only the thief, or a stolen admin and her puppet | No bulletin | The same |
| Then witnesses that have heard, also with the thief's subtree full on either side | It learns of the revocation before it signs | The same |
| It never held the thief's enrollment, and that subtree is full | It learns of it, and signs nothing | It learns of it before it signs |
| The second witness has not heard, in a complete meeting | It says yes, and clears the thief | The same. This is limit B |
| The same beside another team's full subtree | It says yes, and signs nothing | **It clears the thief too.** This is limit B as well |
| The second witness calls the region full | It waits | **It lists an honest team,** which is bug 1581 |

So the rule stays. No bulletin cleared a thief that its signer would have refused, and the old rule let a thief do more harm with less.

## The other fixes

| bug | how it was checked | result |
| --- | --- | --- |
| 1500, 1505 | read, and five stories | Bug 1582 |
| 1545 | A partial device met release 0.1.0, each with 500 revocations that the other lacked. Either dialed, with the subtrees full on one side or both | In all six, the 100 keys that were looked at crossed in one meeting, and nothing hung |
| 1502, 1506, 1507, 1522, 1523, 1540, 1544 | read only | No fault seen |

## The changed judges

These were read, and the unit tests of bulletins, last copies, announcements and partial devices pass. No fleet was run.

| change | verdict |
| --- | --- |
| A bulletin needs no request | As strict for every other fact. Neither judge sees what a bulletin lists, so neither could find bug 1581 |
| The recorder reads bulletins | It excuses nothing |
| A late bulletin may be missing at the end | As strict for every other fact. "Late" begins 5 s before the first barrier. Devices that differ in one no longer have their digests of facts compared, but still their ids and verdicts |
| B15 owes no bulletin whose only copy was destroyed | Limit C, now that it must have been first listed after the last complete meeting began |
| The last *complete* meeting counts for that | Limit C. It is wider, since a later cut meeting no longer ends the excuse, and narrower, since the meeting must be of the same run. A fact that was asked for, or that another device listed, is still owed |
| One more round if a bulletin was signed in the last | A little looser: all facts then get that round. Answers are still due in the fourth, each complete meeting is still judged, and promise 10 names no number |
| A refused meeting announces revocations | A correction of the judge. It needs such a meeting at that time, a peer that held the revocation in that run, and a key that was not cut off when it began |
| A recruit may answer once briefed | It follows [the new rule](../decisions/early-answers.md), but is wider than that. It allows any answer after any reported meeting with a confirmed key above, also about another team. It should be narrowed |
| No answer is due on the word of a peer that lacks the scope | Right: such an answer is bug 1582 |
| A snapshot owes a partial device only its scopes | Right for what the device is not bound to keep. **Taken back** for its own subtree: that excused bug 1503, which is no limit, and did not count it |
| The lab's test of targets expects one more miss | Stricter. The old target stays beside the new one |

## A second opinion on `revocations-*.shared`

Keep it while the lab needs it; this is from reading. A file system that shares blocks is the only simpler way, and [that was weighed](../decisions/larger-fleet.md#sharing-the-second-copy). No command makes the file, and a real device pays one more lookup when it opens or renames a file there.
But the shipped program has the code that reads it, and a lab's fleet does not test quite the file that phones have. Moving such a copy for `never_restored` looks unsafe, since the rename of one part drops the other. The lab should not combine the two.

## Pages of devices, and the preview

Three random networks of up to 45 enrollments had scopes that sort awkwardly (`n`, `n-x`, `n/a`, `n0`), and 11 keys' second enrollments. In 488 pages of 1 to 7 rows, before and after revocations, no key vanished or came twice.
With second enrollments the order of the rows can depend on the size of the page. The code gives a key its page by one enrollment, and sorts that page by the one that it shows. A sponsor of over 1,024 keys was only read.

In each of 26 previews, as many keys fell as it said, and all that it named. Three of them had keys that survived under a second sponsor.
