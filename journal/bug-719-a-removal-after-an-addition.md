# Bug 719: a late copy loses a fallen removal if its signer's own came after the addition

**Found by:** trying the limits of the fix of [bug 717](bug-717-two-removals-around-a-gap.md).

**Open.**

## How it showed

An admin below the leaver added one member in version 3, and removed another in version 4. The first was dropped in version 5, which fell. She copied late, and her version 6 came into conflict. Version 4 was in force, with the first member.

## Cause

Each of her rosters below the gap lists one of the two, and the copy keeps her own removal.

## Why it stays open

No choice of copies helps: without version 4, the member whom she removed is back, which was bug 562. She would have to sign, unasked, a list that nobody has ever signed, and that could be in conflict with the original wherever the leaver's revocation has not come. That was not built.

With copies that come in time, `handover status` waits for the leaver's last roster (bug 560).

## Test

`a_late_copy_keeps_both_removals_if_hers_came_after…` in `handover_history.rs` is expected to fail.
