# Rejected: removals that turn a yes into a refusal

It was never built. The results are **modelled**, unless marked otherwise.

## The problem

A removal is only an absence from one roster. A higher version, a conflict or an admin's fall can put another roster in force, and the member is allowed again. Each fix in 0.1.0 had guessed from the old lists what an admin meant.

## The design

1. An edit signs a **removal** for each key that it drops. Adding the key again signs a **return** for each of its removals. Both count only while live.
2. If the roster in force lists a key, and that key or an earlier one of its device has a removal with no return, the yes becomes a refusal. A removal is passed over while its version is in conflict above the one in force.
3. A handover copies only the two highest versions without a conflict, but all removals and returns. It adds a removal for each key that only lower rosters list.
4. Only a person signs again what is cut off, and may take over a leaver's removals when revoking her.

## The model

It has one team of five members, a root and four admins, each a set of facts. Meetings are complete, and there are no signatures or allowances. Its "0.1.0" is a simplified copy.

A history has 60 steps: a meeting (50%), a removal (14), an addition (12), a member's new key (4), a handover (5), the leaver's revocation (4), a late copy (6), and a theft or the thief's revocation (5). One store is compacted every 20 steps.
Half the histories allow up to two thieves, who sign random rosters, removals and returns. A third begin with 15 steps of the old release. Every design plays the same draws.

After each step, each honest admin's device is asked about each member: 6.3 million questions in 4,000 histories. The judge goes by what people meant. A removal stands until an honest admin who has heard of it adds that member.

| yeses for a member whose removal the device had heard of | 0.1.0, flagged or not | the design |
| --- | --- | --- |
| the removal is live, or was handed over | 276,388 | **0** |
| its version is in conflict | 179,532 | 172,580 |
| its signer has fallen | 14,720 | 9,975 |
| a thief put the member back | 11,177 | 6,993 |
| the old release signed it | 56,318 | 53,206 |
| all | 538,135 | 242,754 |

## What broke

We had judged it by the first row. An independent check read the rest, and attacked it.

- **45% of those yeses remain.** For that, a lower version can veto the highest, against the rule for rosters (*reasoned*).
- **It arms thieves.** A removed member names her teammates as her later keys, and all are refused. A stolen admin signs 20,000 removals of one key, and one honest `roster add` then signs 20,000 returns, which outlive the thief.
- 0.6% of all questions were refused although the member had been put back. In 244 cases no meeting ended that.
- The short history of a handover denied 911 answers that a whole one allows.
- **It ignores additions.** One admin adds a member while another edits twice, and the member is denied with no flag. That also **ran** on the real 0.1.0.

Two variants were worse. If cut-off removals count, devices differ 5,308 times after complete meetings, and revoked thieves cause 7,717 refusals instead of 110. If admins copy removals unasked, they cause 13,211.

## What was built instead

[An edit says whom it adds and drops](../decisions/roster-edits.md), and a contradiction is only flagged. In the same model that flagged 97% of the undone removals and 99.9% of the lost additions, among live edits. [A handover copies everything or refuses](../decisions/whole-handovers.md).
To remove a member for good, revoke it ([limit F](../../docs/promises.md#what-no-system-can-do)).
