# Bug 2652: a removed member is allowed again, although nobody added him

Status: limit F. **A removed member is allowed again when the admin who removed him is revoked.** Her removal then stops counting, because it has the same bytes as a removal that her thief might have signed. A handover before the revocation keeps her removals. To remove a member for good, revoke the member's key.

**Found by** a reading of the limits, where it is limit F. **Open.**

A removal is only an absence from one roster. The member is allowed again if an admin who was away signs a higher version, or if the admin who removed him is revoked.

[One design](../rejected/removals.md) was modelled and rejected. A narrower one was [built, and not taken](#an-attempt).

`test_outranked_removals.py` has a marked test of each case.

## Why it stays open

**A higher version.** The rule is that the highest valid version wins, and 0.2.0 answers by it. A no would split verdicts between releases. A refusal is the rejected design.

**The remover is revoked.** Two histories leave the same facts: dana's roster without him, its edit, and her revocation.

1. Dana removed him, and left.
2. Her thief signed that, before or after her revocation. No fact shows when it was signed.

If the device refuses in the first, one revoked thief stops the answers about every member of its region. Each time an admin adds them again, it signs a higher removal. And since cut-off facts do not travel, devices would differ after a complete meeting. A handover before the revocation keeps her removals, and `revoke` names the teams that have no copy.

## A check of that argument

**The remover is revoked: it holds.** Nothing dates the removal, and a device that never got it holds what it would if there had been none. So verdicts would differ after a complete meeting. One sentence goes too far: a revoked thief's further removals do not travel, so it could not renew them.

**A higher version: it is no proof.** The device holds the live edit, and so can tell the case apart. A refusal there was only modelled, and in the model it ended every such yes. Its price is recorded, but this is a choice for the rule that the highest version wins, and a fix is left to try.

## An attempt

[The patch](bug-2652-refuse-while-flagged.patch) refuses a yes while the member is flagged as brought back. `test_an_admin_who_is_away_adds_two_others` passes with it on real daemons. The other marked test still fails. The simulator gave the same number of answers in 100 seeds, so it says nothing of this.

It was not taken, for reasons that come from reading:

- Only an admin's edit ends that refusal, and promise 10 says that meetings do.
- It borrows a reason whose cure is false. A true one is new to the API, the bindings and every judge.
- Each yes would read all the team's edits, which a stolen admin can multiply.

None of that shows that no fix exists. It would need a new reason, a lookup of one key's edits, and a decision about promise 10.

## The higher version is no bug

Two reviews found that the first case is the specified behaviour: the highest valid version wins, and the undone removal is flagged. Its test was marked as a known issue, and demanded a no or a refusal. It now demands the yes and the flag. Only the revoked remover remains a case of limit F.
