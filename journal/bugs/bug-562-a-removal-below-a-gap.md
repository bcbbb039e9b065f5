# Bug 562: a late copy leaves out a removal below a gap

Status: fixed

**Found by:** an independent check of the fix of [bug 502](bug-502-a-handover-loses-the-previous-roster.md).

## How it showed

An admin below the leaver removed a member in version 2. A thief signed version 3 and was revoked, and she signed version 4. She heard of her new chain only with the leaver's revocation, and copied version 4 alone. Another version 4 came, version 1 was in force, and the member was allowed. Bug 502's entry admits this limit.

## Cause

Under a chain that is cut off, `current_rosters` copied nothing below a gap in the signer's versions, since the gap may be a fallen removal.

## Fix

If one of her cut-off rosters lacks a member of the live one that would be in force in its place, and her latest is copied, she copies all of them, as she would have before the revocation. To copy only that one could put it in force in place of a later one of hers. Otherwise the copy still stops at the gap.

## Test

`test_a_removal_below_a_gap…` in `test_handover_limits.py`, and `a_late_copy_that_keeps_a_removal…` in `handover_history.rs`.

## What it cost

One more look at the team for each roster that is not copied yet; not measured. If the gap was a removal that fell with the leaver, a late conflict can now undo that one instead of hers, as it can after a copy that came in time.
