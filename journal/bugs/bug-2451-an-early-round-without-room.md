# Bug 2451: a briefed device trusted revoked devices whose orphans had found no room

Status: fixed

**Found by** an independent check of the fix of [bug 2051](bug-2051-a-briefing-without-orphans.md), which missed it. **Fixed.**

After 20 handovers of teams and one of a region, a depot briefed a new phone in short meetings. The phone then allowed 4 to 18 of 60 revoked tablets under their second sponsor. One that had finished a meeting denied all.

**Cause.** The early round runs before the live admins and devices have crossed. Their orphans therefore shared the strangers' room of 1,024. The rest was passed over, and the round counted all the same.

**Fix.** An early round briefs nobody if it left an orphan or a page for want of that room before the admins and devices had crossed. The usual round does, or the early one of a later meeting, which knows more signers.
To name members' orphans first was not built: a briefer that holds no enrollment of a key cannot tell its role.

**Test.** `it_is_not_briefed_while_unattached_revocations_lack_room_because_their_signers_have_not_crossed`. Without the fix, 56 of its 60 revocations are missing.

**Cost.** With more than 1,024 orphans by signers that it does not know, a new device refuses until enough signers have crossed: at worst all admins and devices. With 14,000 members, the phone of the find took 8 meetings of 3 s if it dialed, and 14 if it listened (one run each). [A later check](../checks/corrections-of-the-briefing-checked.md) saw up to 27. A thief can bring that about. A meeting has one early round, so the device also needs a further meeting, or one that runs to its end.
