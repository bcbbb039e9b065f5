# Bug 719: a late copy loses a fallen removal if its signer's own came after the addition

Status: fixed, but for removals by 0.1.0

**Found by:** trying the limits of the fix of [bug 717](bug-717-two-removals-around-a-gap.md).

**Open.**

## How it showed

An admin below the leaver added one member in version 3, and removed another in version 4. The first was dropped in version 5, which fell. She copied late, and her version 6 came into conflict. Version 4 was in force, with the first member.

## Cause

Each of her rosters below the gap lists one of the two, and the copy keeps her own removal.

## Why it stays open

No choice of copies helps: without version 4, the member whom she removed is back, which was bug 562. She would have to sign, unasked, a list that nobody has ever signed, and that could be in conflict with the original wherever the leaver's revocation has not come. That was not built.

With copies that come in time, `handover status` waits for the leaver's last roster (bug 560).

## When the live version between falls

An independent check found this cost of the fix of [bug 650](bug-650-an-old-removal-copies-a-list-below-a-gap.md). Her version 2 removed one member and added another, whom another admin's live version 3 dropped. She copied versions 2 and 6, but not 4. Then that admin was revoked and version 6 came into conflict, so version 2 let the member in. It mends itself once she has heard of that revocation and met someone, since she then copies version 4.

Three rules were weighed, and none was built. Not to copy version 2 loses her removal. Always to copy version 4 was bug 650. To copy it only if it lists nobody whom her latest lacks would mend this case. But if version 4 added a member whom the fallen version 5 removed and version 6 put back, one conflict alone would let him in, where he is now denied. Only the fallen roster tells the two apart, and the leaver's thief can write that.

## Test

`a_late_copy_keeps_both_removals_if_hers_came_after…` in `handover_history.rs` is expected to fail, and so is `test_the_live_version_between_falls_later` in `test_erased_and_copied.py`.

## Since then

[A handover now copies everything or refuses](../decisions/whole-handovers.md). A late copy lists nobody whom another admin's edit has dropped since.
