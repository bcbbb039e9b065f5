# Bug 12900: an admin followed a handover with her enrollments, but not her rosters

Status: fixed.

**Found by** an independent check of the operator's tools. Release 0.3.0 has it too.

**How it showed.** An admin had removed a member whom she had enrolled. She rebooted, and heard of the deputy's new chain from her standby admin alone. After the coordinator's revocation the removed member was allowed everywhere, with no flag.

**Cause.** `follow_handovers` decided for each fact whether the device would sign it by hand. A witness inside the team is enough for an enrollment, but not for that team's roster. So the member was trusted by its copy, and its removal was cut off. Any refusal that hits only teams did the same.

**Fix.** While a roster is put off under a chain, no enrollment is copied there.

**Test.** `test_an_admin_who_cannot_copy_her_rosters_yet_copies_no_enrollment`.

**Cost.** If the leaver is revoked during that wait, the admin's devices are cut off until she runs `handover recover`. Before, they stayed trusted under an older roster. A thief who keeps one of a coordinator's teams unsettled delays all her copies of enrollments in that way.
