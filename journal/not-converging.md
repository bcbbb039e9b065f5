# Why the hunt for bugs did not converge

## The problem

Between `d65c0dc` and `867e3b94` the journal gained 403 bugs. The system got much safer: the strict check broke ten of its sixteen promises before, and four after. But the list of open bugs grew, and so did the library. A review sorted every entry by its origin. The labels are model-labelled, from each entry's title and cause.

| up to | new entries | in a mechanism that a fix had added, or made worse by a fix | open rows | lines of the library |
| --- | --- | --- | --- | --- |
| `bf463621` | 90 | 6% | 32 | 36,244 |
| `1673254b` | 88 | 73% | 37 | 39,905 |
| `5213a367` | 76 | 74% | 37 | 42,510 |
| `5d26e6ab` | 88 | 56% | 49 | 45,740 |
| `867e3b94` | 61 | 67% | 70 | 47,616 |

215 of the 403 existed because of an earlier fix. The fixes of six bugs had 152 descendants.

## The causes

| decision | bugs | what was done about it |
| --- | --- | --- |
| Tools inferred what a person meant from side files and old rosters, and then signed unasked | 108 | [One secret](one-secret.md), [edits that say what they did](roster-edits.md), and [whole handovers](whole-handovers.md) |
| A revocation with no live enrollment is in no reconciled set | 70 | Kept. Each design without today's bounds was worse, so it is [limit D](../docs/promises.md#what-no-system-can-do) |
| A device that could not store a revocation kept it in a second database, which was in no sum | 49 | [One home](home.md) |
| Heuristics detect a rollback, with no trusted hardware | 31 | Kept, since they had stopped producing bugs. It is limit C |

One rule of ours made all four worse: any broken promise was a bug, even if a document admitted it. It was applied to 71 frozen promises that cannot all hold. Every revocation crosses, nothing below a revoked key travels, the disk is bounded, and a flood stops nobody else's answers: those four conflict. So a fix could only move a bound, and each added a file, a message or a cap, with its own rules for crashes and damage.

## The options

- **Revert.** That would have given back six broken promises.
- **Go on fixing one case at a time.** The table says where that leads.
- **End a whole kind at once, and delete what bred it.** Chosen, with [a short contract](../docs/promises.md) that tells a limit from a bug, and judges that know only that. A fix that adds a file, a message or a cap needs a second opinion that nothing simpler does.
