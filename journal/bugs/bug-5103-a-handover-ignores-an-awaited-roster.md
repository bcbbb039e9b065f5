# Bug 5103: a handover was called complete while a roster of the leaver was awaited

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

A root's full disk had declined the leaver's last removal. `check` refused as `fact_awaited`, but `handover status` said that revoking her costs nothing. The revocation ended the wait, and the removed member was allowed by the successor's copy.

**Cause.** `staleness_below` asked only whether the subtree was agreed. The checks for room, for awaited facts and for what a witness lacks were written into the answer about a team.

**Fix.** Both now get their support from one function, `support_for_all_of` in `freshness/gaps.rs`, which makes all those checks.

**Test.** `a_handover_is_stale_while_the_device_or_its_witness_awaits_a_roster_of_the_leaver`.

**Cost.** None in meetings. A preview and a handover's status say that they are stale while the disk is full, a subtree around or below the key has no room, or a fact below the key is awaited.

**An independent check** repeated the first case on real daemons, with the full disk at the root and at its witness. Both times the status was stale.
