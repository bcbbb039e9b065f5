# Bug 12901: `handover recover` let a removed member in without asking

Status: fixed.

**Found by** an independent check of the operator's tools. Release 0.3.0 has it too.

**How it showed.** An admin had enrolled a member, and another admin had removed it. Their coordinator was revoked before they had followed the handover. The plan had no dispute, and the member was allowed afterwards. The same happened after a restore that lost her own first roster.

**Cause.** Only teams for which the store held a roster of her own were compared.

**Fix.** The plan also settles each team of her scope whose roster in force lists a key that she would enroll again. That key is disputed if the store holds a removal of it. If the store may have lost facts, all the team's members are.

**Test.** `test_removals_in_a_handover.py`.

**Cost.** One more question for each such member. A removal that never reached her device is still unknown to it, which is limit F.
