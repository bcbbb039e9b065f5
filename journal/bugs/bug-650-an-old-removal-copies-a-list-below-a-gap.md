# Bug 650: an old removal makes a late copy bring back a member whom the leaver removed

Status: fixed

**Found by:** an independent check of the fix of [bug 562](bug-562-a-removal-below-a-gap.md).

## How it showed

An admin below the leaver removed someone in version 2, and another admin's live version 3 kept that. She added a member in version 4. The leaver removed that member in version 5, after the accept, and she signed version 6. She heard of her new chain only with the leaver's revocation. Another version 6 came, her copy of version 4 was in force, and the member was allowed. Before that fix version 3 was in force, and both were denied.

## Cause

`holds_a_removal` counts version 2, though the live version 3 hides it and keeps its removal. `current_rosters` then copies all that is below the gap.

## Fix

The old removal is still copied, since version 3 can come into conflict too. But her later rosters go with it only up to the next live version, which stands in for those above (`highest_needed_for_a_removal`). So a late copy signs nothing that it did not sign before.

## Test

`test_a_fallen_removal_above_an_old_one_that_needs…` in `test_erased_and_copied.py`, and `a_late_copy_keeps_a_removal_below_a_live_version…` in `handover_history.rs`.

## What it cost

If the live version falls later, and her latest comes into conflict, her old removal is in force with a member whom the live one had dropped. Before, her later roster stood in. That takes one event more than this bug did, so the fix stays: see [bug 719](bug-719-a-removal-after-an-addition.md#when-the-live-version-between-falls). With no live version between her removal and the gap, it is [bug 717](bug-717-two-removals-around-a-gap.md).
