# Bug 717: a late copy keeps its signer's removal, and loses one that fell with the leaver

Status: fixed

**Found by:** reading what [bug 562](bug-562-a-removal-below-a-gap.md) cost.

It is what the fix of [bug 650](bug-650-an-old-removal-copies-a-list-below-a-gap.md) left.

## How it showed

As bug 650, but the admin signed version 3 herself, so no live version kept her removal. She copied versions 2 to 4. After a late conflict in version 6, version 4 was in force, with the member whom the leaver had removed.

## Cause

Her later rosters are copied with her removal, up to the gap. The leaver's removal came after the accept, and has no copy.

## Fix

If her rosters above some version only add members, and that version lists nobody whom her latest lacks, the copy starts there (`handover/late_copy.rs`). It stands in for those above and lets in fewer, so both removals are kept. No rival or live version may lie in its way. The rule reads no fallen roster, so the leaver's thief cannot steer it by a list.

To stop at the gap was bug 562, and to copy only her removal would lose her later ones. If she removed someone after the addition, it is [bug 719](bug-719-a-removal-after-an-addition.md).

## Test

`test_a_fallen_removal_above_an_old_one_that_only_she…` in `test_erased_and_copied.py`, which failed before and has lost its mark, and `a_late_copy_keeps_a_removal_without…` in `handover_history.rs`.

## What it cost

Fewer of her versions are copied. So after a conflict in her latest, a member whom they added is denied until it is settled, and further late conflicts reach an older roster sooner.

An independent check found a wrong yes that the fix causes. A third admin's late roster of a version that was left out has no rival, so a member whom the copier removed is allowed, until the copier gets that roster. The fix was kept, since the old bug needs no third admin and never mends. `test_another_admin_signs_the_version_that_is_left_out` is expected to fail.

## Since then

[A handover now copies everything or refuses](../decisions/whole-handovers.md), and a late copy leaves out no version.
