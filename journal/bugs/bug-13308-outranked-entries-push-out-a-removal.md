# Bug 13308: outranked entries pushed a new removal out of the list

Status: fixed. It was bred by the fix of [bug 13305](bug-13305-a-lost-removal-behind-a-version-that-falls.md), and was in no release.

**Found by** an independent check of that fix, on real daemons, in 4 runs of 4.

64 declined rosters had long been replaced by higher versions, and nobody had copies. They kept all 64 places. A removal that a full subtree then declined was pushed out, and the removed member was allowed a period later.

**Cause.** A full list dropped the lowest version of the busiest subtree, whether or not the others still mattered.

**Fix.** Each review marks the quiet entries that stop no answer, and those give way before any other. What this leaves of bug 13305 is [bug 13309](bug-13309-an-outranked-removal-makes-way.md).

**Test.** `outranked_removals_push_out_none_that_would_decide`.
