# Bug 11801: a leaver's revocation ended the wait after a peer that compares no heads

Status: fixed.

**Found by** a search for [more bugs of the kind of 11007](../decisions/doubts-by-key.md), and shown on daemons. A phone met a depot of release 0.2.0 that held a removal, and refused as it should. The depot's first sponsor was then revoked, while the depot stayed trusted through a deputy. After a meeting with another phone, the removed member was allowed.

**Cause.** The wait ends when a revocation cuts off all such peers. That was judged by the one chain under which each had been admitted.

**Fix.** Only the keys that lie on all of a peer's live chains are noted. The wait also goes on while the lowest noted key is trusted, since a handover may come later.

**Tests.** `the_revocation_of_a_leaver_ends_no_wait_for_peers_that_stay_trusted`, and `the_revocation_of_a_thief_with_two_sponsors_ends_the_wait`.

**Cost.** The refusals last until a whole witness or for a period, as they do when nobody is revoked.

**What is left.** If two such peers lie in different teams of one leaver, and both are handed over and the leaver is revoked during the wait, it still ends early. The yes is then that of [bug 9900](bug-9900-an-old-depot-keeps-a-removal-to-itself.md). [Bug 11017](bug-11017-a-handover-that-comes-with-the-revocation.md) has since ended that for up to eight peers.
