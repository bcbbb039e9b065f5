# Why the hunt for bugs did not converge

## The problem

Between `d65c0dc` and release 0.1.0 (`867e3b94`) the journal gained 403 bugs. The system got much safer: the strict check broke ten of its sixteen promises before, and four after. But the list of open bugs grew, and so did the library. Its kinds of message went from 26 to 50, and the places that hold a revocation from 5 to 10.

A review sorted every entry by its origin, by reading alone. The origins are model-labelled, from each entry's title and cause. The strict check **ran**, the tables are **counted**, and the causes are **reasoned**.

| up to | new entries | in a mechanism that a fix had added, or made worse by a fix | open rows | lines of the library |
| --- | --- | --- | --- | --- |
| `bf463621` | 90 | 6% | 32 | 36,244 |
| `1673254b` | 88 | 73% | 37 | 39,905 |
| `5213a367` | 76 | 74% | 37 | 42,510 |
| `5d26e6ab` | 88 | 56% | 49 | 45,740 |
| `867e3b94` | 61 | 67% | 70 | 47,616 |

215 of the 403 (53%) existed because of an earlier fix, and after the first 90 it was 210 of 313 (67%). The original bugs were running out: 85 in the first row, and 11 to 17 in each later one.

| where | bugs | original | missed by a fix | in what a fix added | made worse by a fix | not wholly fixed in 0.1.0 |
| --- | --- | --- | --- | --- | --- | --- |
| earlier keys, handovers, roster edits | 108 | 24 | 24 | 43 | 17 | 21 |
| orphans, full subtrees, refused carriers | 70 | 10 | 9 | 34 | 17 | 17 |
| the spare and the second copy | 49 | 10 | 4 | 26 | 9 | 15 |
| the rules for witnesses | 31 | 8 | 5 | 15 | 3 | 4 |
| everything else | 145 | 85 | 9 | 45 | 6 | 14 |
| all | 403 | 137 | 51 | 163 | 52 | 71 |

The fixes of six bugs had 152 descendants, of which 22 were cases that a fix missed: bug [28](../bugs/bug-28-a-revoked-tablet-holds-a-trusted-key.md) had 37, [2](../bugs/bug-02-declined-revocations-wait-in-the-spare.md) had 34, [13](../bugs/bug-13-revocations-left-behind.md) had 25, [17](../bugs/bug-17-coming-back.md) had 23, [3](../bugs/bug-03-tight-disks-and-crowds.md) had 20 and [20](../bugs/bug-20-a-cut-off-carrier.md) had 13.
One line of descent is 20, 314, 481, 620, 661, 662. Each of its last four was caused by the fix before it.

The line between "missed" and "added" is soft, and the five periods are our own cuts. The counts also show where the checks looked, and the last period's bugs had the least time to be fixed.

## The causes

Four decisions account for 258 bugs (64%).

| decision | bugs | what was done about it |
| --- | --- | --- |
| Tools inferred what a person meant from side files and old rosters, and then signed unasked | 108 | [One secret](one-secret.md), [edits that say what they did](roster-edits.md), and [whole handovers](whole-handovers.md) |
| A revocation with no live enrollment is in no reconciled set | 70 | Kept. Each design without today's bounds was worse ([three ways](../rejected/three-ways.md), [permanent marks](../rejected/permanent-marks.md)), so it is [limit D](../../docs/promises.md#what-no-system-can-do) |
| A device that could not store a revocation kept it in a second database, which was in no sum | 49 | [One home](home.md) |
| Heuristics detect a rollback, with no trusted hardware | 31 | Kept, since they had stopped producing bugs, and [an anchor](../rejected/anchor.md) was less safe. It is limit C |

One rule of ours made all four worse: any broken promise was a bug, even if a document admitted it. It was applied to 71 frozen promises that cannot all hold. Every revocation crosses, nothing below a revoked key travels, the disk is bounded, and a flood stops nobody else's answers: those four conflict. So a fix could only move a bound, and each added a file, a message or a cap, with its own rules for crashes and damage.

## The options

- **Revert.** That would have given back six broken promises.
- **Go on fixing one case at a time.** The table says where that leads.
- **End a whole kind at once, and delete what bred it.** Chosen, with [a short contract](../../docs/promises.md) that tells a limit from a bug, and judges that know only that. A fix that adds a file, a message or a cap needs a second opinion that nothing simpler does.
