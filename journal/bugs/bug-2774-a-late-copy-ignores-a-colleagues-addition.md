# Bug 2774: `handover recover` shut out a member whom a colleague had put back

Status: fixed

**Found by** an independent check of the handover's fixes. **Fixed.** The first fix was undone.

The fix of [bug 2751](bug-2751-a-late-copy-undoes-a-lower-removal.md) bred it. The root removed x. Bea, who had heard, put him back, and alma edited on. Both were cut off with their leaver. Alma recovered first, and her rosters lacked x, since only her own or a live addition counted.

A cut-off addition now counts like her own if its signer is still trusted. A revoked or cut-off key's does not.

Tests: `test_an_admin_who_has_yet_to_recover_put_him_back`, and `test_a_revoked_admin_put_him_back` for the other side.

Cost: the order in alma's log stands for what bea knew. An addition that knew nothing of the removal counts if it has the higher version and reached alma later, as it would with no handover.

## Undone

The fixes of 2770 and 2774 let a removed member back in, in three ways (bugs 2780 to 2782). A member who is shut out shows in the plan, and `roster add` puts him back, so that is the lesser harm. [The patch](bug-2770-removals-by-date.patch) is kept, and the first test is marked.

## How it ended

Such a member is now disputed, and [a person decides](bug-2770-a-copied-removal-counts-as-new.md#how-it-ended).
