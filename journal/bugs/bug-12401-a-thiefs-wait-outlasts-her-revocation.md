# Bug 12401: a thief's wait joins an honest peer's, and outlasts her revocation

Status: fixed.

**Found by** an independent check of the fix of [bug 11015](bug-11015-phones-allow-removed-members-behind-an-old-depot.md), which bred it. A stolen admin filled her own team. Eight honest devices of release 0.3.0 named that team as unlisted to a phone, which began eight waits. She then met the phone with release 0.2.0. After her revocation the phone still refused about all other scopes, until a whole witness.

**Cause.** Beyond eight waits, the two with the closest peers merged. Her subtrees, which were all, then passed to a sponsor that stayed trusted.

**Fix.** Waits about the same subtrees merge first. Next come those whose peers or whose subtrees lie deepest below one key.

**Test.** `a_thiefs_wait_joins_no_honest_peers_and_so_ends_with_her_revocation`.

**Cost.** No further refusal. Honest peers may share a wait sooner, and then [a late handover](bug-11017-a-handover-that-comes-with-the-revocation.md) is not seen.
