# Bug 4261: a revocation that came before its enrollment dialed nobody

Status: fixed

**Found by** an independent check of the core, and one of the clients. **Fixed.**

A hub scanned the code of a tablet that had been enrolled lately. Its listed peers trusted that tablet for up to six minutes more.

The schedule saw only the revocations of keys that are known as members: bug 3271's mistake, which was mended for the radio alone. It now looks for orphans among the latest 16 revocations, by the radio's rule, and gives each a round. Those have quotas of their own, so a thief's junk takes no round from a known member's revocation.

Tests: `a_revocation_that_comes_before_its_enrollment_reaches_the_team_at_once` and `a_thiefs_unattached_revocations_get_few_rounds`. One signer can cause about 21 more rounds a day. With puppets and strangers a stolen admin gets about three times that: in an independent check, 156 orphans in a minute cost a device with five peers 370 meetings, 291 of them in the first 15 s, against 4 before.
