# Bug 13302: `revoke` said "Not revoked yet" about a revoked key

Status: fixed.

**Found by** an independent check of the operator's tools. Release 0.3.0 has it too.

On a guardian's device that held the revocation, `revoke` exited with 1, printed a new petition, and gave `revoked: false`. A guardian meets that when she runs the command again after a kill. The petition also named revoked guardians with no mark, and so could send her to a stolen device.

**Cause.** The command looked only at the plan, and never at the standing of the key or its guardians.

**Fix.** Where it would petition, it first looks for the key's revocation. If the device holds that, it reports it as the sponsor's device does, and exits with 0. Nothing is signed. Guardians who are revoked or cut off are marked. They stay in the list, since their cosignatures still count.

**Test.** `a_guardian_is_told_which_guardians_are_revoked_and_needs_no_petition_for_a_revoked_key`.
