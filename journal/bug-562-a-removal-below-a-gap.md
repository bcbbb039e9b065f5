# Bug 562: a late copy leaves out a removal below a gap

**Found by:** an independent check of the fix of [bug 502](bug-502-a-handover-loses-the-previous-roster.md).

**Open.** No fix was tried.

## How it showed

An admin below the leaver removed a member in version 2. A thief signed version 3 and was revoked, and she signed version 4. She heard of her new chain only with the leaver's revocation, and copied version 4 alone. Another version 4 came, version 1 was in force, and the member was allowed. Bug 502's entry admits this limit.

## Cause

Under a chain that is cut off, `current_rosters` copies nothing below a gap in the signer's versions, since the gap may be a fallen removal.

## Test

`test_a_removal_below_a_gap…` in `test_handover_limits.py` is expected to fail.
