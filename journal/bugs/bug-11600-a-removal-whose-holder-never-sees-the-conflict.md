# Bug 11600: a removal stays on a partial device that does not see the conflict above it

Status: open (wrong yes). **A roster conflict that arises after a removal was passed over.** A device with `keep` passes on an earlier roster of another scope's team only while it sees a conflict above it. If the receiver gets the rival list later, it falls back to a version before the removal. It allows that member until it meets a device that holds both the conflict and the removal. Have an admin who holds all versions settle the conflict.

**Found by** a model of [the fix](../decisions/below-conflicts.md) for [bug 10001](bug-10001-a-removal-below-a-conflict.md), of which it is what remains: 4 of 215,000 checks, where there were 172.

**Cause.** Version 2 removes a member, and version 3 replaces it. A phone hands on only version 3. Its rival then comes from someone who lacks version 2. Whole devices would have passed on version 2 as history. Meeting the same phone again ends it, unless that phone has compacted its store in between or never held version 2.

These cases have the same effect:

- A rival of the version in force stays behind in the same way, which can leave an added member allowed.
- A list has 256 places, which are shared down the tree, and rivals of only the eight highest versions below the conflict. The report of such a meeting says that some were left.
- A partial device takes and keeps none of these rosters for a team with more than 64 signers.
- A partial device of release 0.3.0 passes on none of them. Other devices of that release get only a few in a meeting, and may hang up before those if the heads are the same.

**Tried.** Refusing the members whom a conflict disputes, and refusing until the next witness. Both stop honest answers that the rules promise, and the decision has the numbers. Passing on all history is what `keep` exists to avoid.

**Test.** `a_removal_crosses_a_phone_that_never_sees_the_conflict_above_it` is marked.
