# Bug 118: a late copy put back a member whom the leaver had dropped

Status: fixed

**Found by:** an independent check of the fix of [bug 81](bug-81-signed-before-the-new-chain-came.md), which caused it.

## How it showed

A coordinator dropped a member after her successor had taken over, and was then revoked. The preview said that nobody could act for the team. The team's admin, who held the removal, then heard of her new chain, and her device signed her own older roster again. Every device let the member in, and none showed a flag.

## Cause

A device copied its last cut-off roster whatever had come after it.

## Fix

It does not copy a cut-off roster if a later one from the leaver's subtree lacks one of its members, who is not in force anyway (`would_undo_a_removal`). Rosters by other revoked keys do not count.
If the copy itself drops a member of the roster in force, it is signed all the same. Otherwise the leaver's thief could undo that removal by signing anything.

## Test

`a_late_copy_does_not_undo_…` in `library/device/handover.rs` failed before, and the case with real daemons now ends in a no. `a_later_roster_holds_back_no_late_copy_…` has the two exceptions.

## What it cost

Such a team has no roster, or an older one, until an admin signs one. That is what the preview said, and how it was before bug 81 was fixed. A leaver's thief can cause it below the leaver, for a device that had not yet followed.

The removal is still lost if the admin never got it, or followed before the revocation. That is [a revoked admin's roster](../../docs/behaviour.md#4-the-highest-roster-wins-and-conflicts-are-flagged) ceasing to count.

## The independent check

The first was by reading only. It found nothing beyond the limits above.

A second check ran real daemons. The member stayed out when the leaver or another admin below her had dropped it, after a further roster, after a restart, and with a compaction before or after the copy. With no removal it stayed in. If the leaver's key lists it again after her own removal, the copy is signed, and her removal is lost as above.
