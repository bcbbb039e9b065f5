# Bug 2751: `handover recover` undid a removal that its device held

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

Alma signed versions 3 and 4, which were cut off with her leaver. The successor removed x at version 3. Alma heard of that, recovered, and x was allowed everywhere.

"Dropped since" meant "at a higher version". But cut-off rosters do not travel, so a later removal may have a lower one.

`trust/removals.rs` now holds the one rule, for the copy and for the "DROPPED since" line of `accept`. Another admin's removal counts at any version, also for the device's later keys, until a higher edit adds the key. Against a live removal, that edit must be another's live one, or her own that she stored after the removal. The first idea, that any higher edit of hers will do, lets an addition that knew nothing of the removal overrule it. A roster of 0.1.0 at a lower version counts as a removal if a live one below it lists the key, and the one in force does not.

Trimming alone turns this into [bug 2754](bug-2754-a-late-copy-makes-a-conflict.md). And since a removal can now be overruled later, a version that was copied with fewer members is never offered again.

Tests: `right_roster/test_recovering.py`, and `…_at_a_lower_version…` in `library/device/handover_history.rs`.

Cost: a member whom she added without having heard of his removal stays out, flagged, until someone adds him. `accept` still copies live rosters unchanged, since a trimmed copy would conflict with its original. It names the key.
