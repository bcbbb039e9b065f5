# Bug 717: a late copy keeps its signer's removal, and loses one that fell with the leaver

**Found by:** reading what [bug 562](bug-562-a-removal-below-a-gap.md) cost.

**Open.** It is what the fix of [bug 650](bug-650-an-old-removal-copies-a-list-below-a-gap.md) leaves.

## How it showed

As bug 650, but the admin signed version 3 herself, so no live version kept her removal. She copied versions 2 to 4. After a late conflict in version 6, version 4 was in force, with the member whom the leaver had removed.

## Cause

Her later rosters are copied with her removal, up to the gap. The leaver's removal came after the accept, and has no copy.

## Why it stays open

To stop at the gap was bug 562: her own removal is then lost. To copy only her removal lets it stand in for her later rosters, whose removals are lost in turn. Leaving out just those that list a member whom the fallen roster dropped might serve, on a device that still holds that roster. That was not built.

With copies that come in time, `handover status` waits for the leaver's last roster (bug 560).

## Test

`test_a_fallen_removal_above_an_old_one_that_only_she…` in `test_erased_and_copied.py` is expected to fail.
