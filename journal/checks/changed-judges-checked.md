# The changed judges and fault tests, checked

An independent check read every change to an existing fault test or judge since `a4971332`. A replacement must keep its faults, sizes and seed, and allow no yes or loss that the old one forbade.
A new excuse may stay only if it is one of [the limits](../../docs/promises.md#what-no-system-can-do). By a comparison of their names, no test in Rust or Python was dropped.

## The simulator's judge of the design

These are the nine rules of [failing-seeds](failing-seeds.md#where-the-judge-was-wrong), in that order. The seeds of the narrowed ones still pass.

| the rule | verdict |
| --- | --- |
| An orphan's room is judged as of its naming | Stands, as limit D. It needs both sides to have had no live enrollment of the key then |
| A quiet revocation is due only if its key was enrolled by then | Stands, as limit D |
| An agreement ends in the session's next call | Stands, as limit E. It moves the moment of a refusal for a full subtree |
| Any enrollment's full subtree can cause `enrolled_since` | Limit E. **Narrowed** to a key with several enrollments |
| A missing second word excuses `enrolled_since` | The cause is limit C's, as before. **Narrowed** to a witness with several chains |
| What a liar sent behind a declined fact may be awaited | Stands, as limit E |
| With no room for a name, any revocation may raise the alarm | **Taken back.** The revocation was stored, so limit A does not apply. The rule also switched off the checks that a doubted key gets no meeting and is stored in the end, even with no alarm. Its three seeds fail again, as [bug 1560](../bugs/bug-1560-an-alarm-for-a-stored-revocation.md) |
| A held enrollment counts towards `named_keys` | Limit A. **Narrowed:** it also let a trusted key's revocation be taken as quiet, through a list that two rules share |
| `status_records` excuses `not_agreed` | Limit E, since only an admin of that team can cause it. **Narrowed:** any old meeting sufficed, so a complete one did not end the excuse |

Seed 44106 with `--resuming`: the correction stands. Only that mode has it, a power loss still ends every meeting's word, and so does a start that has no agreements.
The new caps have streams of their own, so the old seeds keep their draws. Seed 58 is back among the 100 with bulletins.

## The checks of real programs

| the change | verdict |
| --- | --- |
| A cut meeting explains `not_agreed` ([bug 1291](../bugs/bug-1291-an-admins-subtree-stays-unsettled.md)) | Limit A. **Narrowed:** a report with no reason counted as cut on any release, so the judge would have passed that very bug again. It now does only on 0.1.0 |
| The checkers turn bulletins off | **It broke `mixed`:** 0.1.0 does not start with that setting. Both checkers now run with bulletins |
| A bulletin may be lost with its signer's disk | Limit C. **Narrowed** to one that was first listed after the last complete meeting began, as for a handover's copies |
| The other harnesses turn bulletins off | Stands: their tests get the facts that they had. But their fault tests do not run the default, so only the checkers and the simulator sign bulletins under faults |

## The restated tests

| tests | verdict |
| --- | --- |
| Those of [later-enrollments](../decisions/later-enrollments.md#restated-tests) | Stand. Each new yes is the one that was ordered, for a key that nobody has revoked yet. Every test with a revoked key's late enrollment is unchanged |
| Those of [fleet-view](../decisions/fleet-view.md) | Stand, with the same 512 slots |
| Those of [live-thief](../decisions/live-thief.md), and four marks that came off | Stricter. We did not record the frozen meetings again ourselves |
| The lab's judge, for new and partial devices | Stands. For whole devices that are not new it decides as before |
| The four corrections to the judge of [`--partial`](../decisions/partial-devices.md#the-simulator) | That judge is new, so they replace nothing |

## Two alarms that were the judges'

This check changed both judges itself, so **these two changes still need a check by someone else.** Each has tests of what it must go on catching.

**B15, in a strict fleet: 15 enrollments were lost.** The recorder had a phone pass its facts on, in a complete meeting that also brought it a handover. Within 0.1 s the phone signed 17 copies by itself, and 0.5 s later the recorder destroyed its disk.
Nobody had asked for them, and no meeting had ended since. B15 has always left out "the only copy, on a disk that the test destroys", which is limit C.
But the judge looked for the complete meeting only in the last place, and another client's meeting, which the kill ended, lay there. It now takes the last complete one of that run. The record then passes, and `--doctor` still catches all 16 falsifications of it.

**"Only accepted facts are taken", in a mixed fleet: one revocation of a cut-off key.** A cut-off device was dialed by an admin who refuses it, and who had revoked one of her keys a second before. The device trusted that key, and a refused meeting announces the latest revocations too.
Another meeting's revocation of the admin was stored first, while the device's commits waited for 0.4 s. No record shows an announcement, so that path is inferred: her device was the only one that had listed the fact.
The judge already went by the start of a full meeting. It now does so for a refused one, if that peer held the revocation.

## Limit H

[Its argument](../bugs/bug-1320-revoked-in-a-scope-that-is-not-kept.md#two-histories) holds: the phone has the same bytes in both histories, and line 10 forbids a lasting refusal in the first.
It is a limit of `keep`, not of every system. A device that kept all revocations would not have it.
