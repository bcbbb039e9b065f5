# Bug 6300: an edit above a conflict signs a list that was not agreed

Status: fixed

**Found by** reading, while the rule for [heads](../decisions/heads.md) was attacked. A prototype of heads had shown the same wrong roster on real processes.

**What happened.** Signing needed agreement on a team's rosters only from the highest version up. If that version is in conflict, an edit starts from a lower one. A meeting that was cut between the two left a coordinator free to sign her old list again, although her witness held a removal below the conflict.

**Fix.** Signing needs what an answer needs: the rosters from the one in force up. That also removed a second copy of the checks on the roster's signers.

The test is `nothing_is_signed_above_a_conflict_while_the_versions_below_it_are_not_agreed`.
