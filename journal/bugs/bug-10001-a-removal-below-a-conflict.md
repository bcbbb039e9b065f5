# Bug 10001: a removal below a conflict does not cross a partial device

Status: fixed. [Bug 11600](bug-11600-a-removal-whose-holder-never-sees-the-conflict.md) is what remains.

**Cause.** A device with `keep` passed on only each admin's latest roster for a team of another scope. If those were in conflict, the version in force below them did not cross, even if it removed a member.

**Found by** an independent check, in 24 of 191,000 answers. A device got the two rosters of version 9 from a partial peer that also held version 6, and went on answering version 4 on an earlier witness. That answer names its witness, and its age is true. A partial device of release 0.2.0 passed on no roster of another scope at all.

## Tried, and taken out again

[The patch](bug-10001-refuse-below-a-conflict.patch) counts no agreement that is older than a conflict at the top, once a witness that does not keep the team has been met since. The device then refuses as `not_agreed` until its next witness that keeps the team. It was in the product from `eb951f78` until shortly before release 0.3.0, so both small fleets and most of the check of that release ran with it.

| | without it | with it |
| --- | --- | --- |
| answers that differed from the twin's below a conflict, in the part `regions`: its author's runs | 5 and 16 | 24 |
| the same in the independent check | 33 | 11 |
| honest refusals that the history checker fails, with no thief and no old peer | none of this kind | 4 in `phones_full`, and 1 in a run of `test_real_run.py` |

The wrong answers come in a few episodes, so those counts show no clear gain. What the rule left: the next witness that keeps the team often lacks the version too, and a device that already held the conflict does not refuse.
Its cost was certain. After any ordinary conflict that came by a phone, a whole device stopped answering for that team, although it had just finished a meeting with a whole witness. The checker fails that, and keeping the rule would have taken a new excuse in the judge.

## The fix

[The rosters below a conflict travel like heads](../decisions/below-conflicts.md), in a new optional message. No rule for answers has changed, so honest users get no further refusals. The decision has the cost in bytes and round trips.

**Tests.** `right_roster/below_conflicts.rs` has the orders of arrival, a compaction, a revocation, a flood, and version 1 below two versions 7. `bounded_floods/below_conflicts.rs` has a peer that breaks the rules, and one that lacks the message. The two tests in `lean_devices.rs` that were marked now pass. The first of them had demanded a refusal, and now demands the removal.
