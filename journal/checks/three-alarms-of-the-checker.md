# Three alarms that were the checker's

[The check of `6f9ce921`](../results/promise-checks.md) failed in `full` and `mixed`, and only guessed that the checker was wrong. An independent check traced both in the records, and a third that a fresh run gave.
None was a wrong answer or a loss, and the library was not changed.

## An awaited fact outlasts two restarts

The 16 refusals as `fact_awaited` all named one admin. In seconds:

| when | what the record shows |
| --- | --- |
| −12 to −5 | That admin signs 17 enrollments and rosters. No other device lists one |
| −5.1 | The device's disk is full |
| −3.5 | The admin calls it, and the meeting is cut |
| −3.3 | The admin is wiped, so the only copies are gone |
| 1.4, 2.5 | The device starts with room, twice |
| 3.3 to 4.6 | It refuses. It lacks all 17, of which three enroll unrevoked admins of every team |
| 5.4 | It answers |

So the reason was true. The judge counted restarts: it excused the refusal without end in the run with the full disk and in the next, and never in a third.

The last refusal came 3.2 s after there was room, and the period is 3 s. No timer ends the wait: the next meeting or maintenance does. `docs/api.md` said "after one period", and now says that.
A timer would wake an idle daemon, to spare it at most one more period of refusals that any meeting cures.

**The new rule** is `contract/awaited.py`. The signer must be live, and have signed a fact before there was room that the device still lacks. Complete meetings with room must not yet span a period, summed over all runs. A backup brings back its own wait.
It allows a third and later run within that time. It newly forbids a wait that outlasts the period in one run, one for a signer of whom nothing is missing, and one that only damage explains. `test_awaited.py` shows all but the last.
It does not require that a peer offered that very fact.

## A notice outlives its revocation

An admin was asked to revoke a tablet, and was killed 14 ms later. Its next listings have an unread fact, and just behind it the notice, which is dated in that second.
The revocation in the notice has 238 bytes, as a sponsor's of a key with guardians does, and this key had three. A guardian had revoked it 8 s before, and no peer took the bare revocation. A restore then took the only copy.

The history had only a fingerprint of the notice's content, so the judge called it invalid, and every audit counted one fact more.

| option | |
| --- | --- |
| Let a lost request excuse a notice that cannot be read | Rejected: a notice with an invalid revocation would pass |
| Read more facts back at each start | Rejected: a wipe can always come first |
| **The recorder decodes the revocation inside** (`record/notices.py`) | It is judged like any other: asked for, proved, with real consents. Where the bare one was read too, the two must be equal. No two differed in about 11,000 readings of notices |

`test_notices.py` shows that one which is unasked, unproved or unreadable is caught. The old record lacks the bytes, so **it still fails as it is**. With that one revocation filled in by inference from the request, all 60 alarms go.

## A failed read after the last agreement

A fresh `mixed` run gave "answered before it had caught up" twice, for a wiped device of release 0.1.0 whose index the recorder had truncated.
It had called a witness, and listed all of that one's live facts but 17 in a thief's full subtree. Five revocations of unknown keys were not in its listing, but its status counted six facts more than that, as it does for quiet ones.
Both answers were the witness's own. 0.15 s later it ran into the damage, and the meeting was reported as `cut` with the fault `disk`.

In both releases a failed read turns the outcome into `cut`, whatever has been agreed: see `a_meeting_is_not_complete_if_the_store_fails_just_after_the_last_agreement`. The judge took that outcome for proof that the device had not caught up.
The record does not show the messages, so that the orphans had crossed is inferred. A first guess, that a revocation arriving in mid-meeting does the same, did not show in 56 staged cuts.

**The new rule** is `met_damage_midway`. Such a meeting is judged as the called side always is, by what the device is seen to hold. It needs damage by the recorder, the fault `disk`, and a meeting that counted.
It is an allowance, though far narrower than [bug 163's](../bugs/bug-163-cut-among-the-orphans.md): a link that goes down still catches nobody up. A damaged run's listings count only up to its last status before the repair, so a fact that is lacking only in later ones is not seen.
`CutByAFailedRead` in `test_cut_late.py` has the honest story and four lies.

## Two changes to the workload

- **The drill `requests` took over 20 GB.** Each of its 1,000 signers sets 21 MB aside for its home, as documented. Under 0.1.0 a new device took 1.6 MB. The signers' room is now holes, and the drill takes 0.5 GB. The device that is judged keeps its own.
- **Partial admins kept only teams below their own scope,** and [can now sign nothing there](../bugs/bug-1503-stranded-by-a-move.md). One of the three stays so, one keeps its region, and one is a team's admin. The judge no longer owes a device its own subtree outside `keep`.

No existing test was restated or removed.

## Every run

Release builds, with `867e3b94` as the earlier release, 180 s of faults or 20 kills, on four cores of a busy machine. `plain` was not run.

| build | part | requests | result |
| --- | --- | --- | --- |
| `6f9ce921` | `full`, judged again | 236,410 | no violation |
| | `phones_full`, judged again | 211,048 | the same 24 violations, of bug 1561 |
| `e4c17e1a` | `full` | 202,599 | no violation, by the old rule or the new |
| | `mixed` | 201,748 | **2 violations**, the third alarm above. None in the same record since |
| | `requests` | | no violation |
| `0928b383` | `full` | 197,228 | no violation |
| | `mixed` | 152,228 | no violation |
| | `phones_full` | 165,027 | no violation |
| | `phones_mixed` | 151,763 | no violation |
| | `conversion`, `compaction` | | no violation |
| | `strict` | | no violation. Under limit B: 2 alarms. Under C: 17. Under E: 7 |
| | `spot`, `partial` | | all 27 held; all 5 passed |
| | `phones_full` and `phones_mixed` side by side, after `cd5446f1` had narrowed the judge | 108,476 and 112,094 | no violation |

## A fourth: a bulletin after the last audit

`test_endings` failed once in the whole suite, on a very busy machine. A device's last audit counted 45 facts, and the listing after it had one more. The record was not kept.

That device is a coordinator which is confirmed only at the end, and then signs its first bulletin. In 11 of 12 quiet runs a bulletin left it only in the very last meeting. So we infer that the signing came after the audit.
Staged so, with a restart and a short `bulletin_every`, two of three runs gave the same two messages with the same numbers. The third gave them with one more fact, and also ended in camps. That was the staging: one restart in five has the device enroll a newcomer, and forcing that gave the same.

The recorder now audits again if it has read a new bulletin since the audit began. The judge is unchanged, and still judges every audit. Three staged runs then passed, and one with a roster signed after the audit still failed. An independent check repeated that, and found the test as strict.
