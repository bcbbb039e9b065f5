# An independent check of new and partial devices

Somebody who wrote none of [briefing](../decisions/early-answers.md) or [partial devices](../decisions/partial-devices.md) read the code, tried it on real daemons, and then gave the history checker such devices.

## What broke

| bug | kind | state |
| --- | --- | --- |
| [1500](../bugs/bug-1500-spans-that-grew.md) | a wrong yes, and a wrong no | fixed |
| [1503](../bugs/bug-1503-stranded-by-a-move.md) | an acknowledged revocation is never passed on | fixed |
| [1506](../bugs/bug-1506-orphans-of-its-own-snapshot.md) | a backup loses revocations | fixed |
| [1501](../bugs/bug-1501-whole-after-a-failed-provision.md) | the device does not start | fixed |
| [1502](../bugs/bug-1502-too-many-spans.md), [1505](../bugs/bug-1505-no-word-below-a-new-admin.md), [1507](#the-history-checker) | refusals | fixed |
| [1504](../bugs/bug-1504-own-scope-not-kept.md) | refusals | fixed |

None is in briefing. [Limit H](../bugs/bug-1320-revoked-in-a-scope-that-is-not-kept.md#the-independent-check) stands, in wider words.

## What held

- A lost manifest leaves a partial store partial, and not caught up. If the config has lost `keep` too it becomes whole, but is no witness. A briefed device that is copied, or loses its manifest, refuses.
- Nobody catches up from a partial device's snapshot or bundle.
- A handover between two partial devices, signed requests, and carrying the revocation of another scope's subkey.
- After 70 partial callers, a whole device still answered everything.

`declare-current` makes a witness of a store that was wiped once and has just been widened, which then denies good keys. It does so after any unsigned snapshot too, and was left.

## What a thief costs

| | whole | partial |
| --- | --- | --- |
| the disk after the same flood by a team's admin | 91 MB, with a warning | 748 MB, with none. It took all that was signed, about two thirds of its allowance |
| the allowance of a device, a team and a region today (from the code) | 8, 64, 256 MB | 75, 600, 2,400 MB |
| a whole device's processor time for one idle meeting with it | 2.4 ms | 2.8 ms |
| the same with a new enrollment before each, and 3,000 members below the admin above the kept scope | 6.8 ms | 18.8 ms |

So a false `Keeps` costs about 4 µs for each member that the search reads, which its budget bounds.
A phone has the least room and the largest allowances, and no setting lowers them. Whole devices do not carry the excess, so the thief must reach the phones itself. That price of never being full first was left as it is.

## The history checker

Each run had two machines and 30 to 100 s of faults, on a development build. Fifteen were started. Three never settled: one for a mistake of the new recorder, and two for reasons that have nothing to do with `keep`.
They found bugs 1505 to 1507, that the first fix of 1502 was too small, and that the fix of 1500 gave `not_agreed` where `not_kept` was true.

| before the last fix | answers | held against a whole peer | against a sponsor | violations |
| --- | --- | --- | --- | --- |
| with full disks | 8,089 | 3,169 | 71 | 0 |
| mixed with 0.1.0 | 8,511 | 2,637 | 120 | 1 |

After it, a shorter run of each had no violation, in 6,114 and 6,476 answers. Bulletins were off in those four. A partial device's demand for a recent one was not tried.

**Bug 1507** is that violation. A partial device's denial needed all members to be agreed, so one thief's full subtree stopped the denials of every team. Only a briefed device now needs that: one that has caught up holds the members as a whole one would.
The test is `test_a_full_subtree_stops_no_denial_for_another_team`. The first guess, that the roster listed a member from that subtree, was wrong.

The judge's first version lacked one rule: a meeting with a partial device says nothing about the subtree of a member of whom neither side had heard.

One existing check was restated. `check_recruit` forbade every answer before catching up. It now allows one after a meeting with a confirmed key above the recruit, but still no claim to have caught up.
