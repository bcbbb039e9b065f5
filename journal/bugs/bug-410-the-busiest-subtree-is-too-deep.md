# Bug 410: two revoked subkeys draw the wait away from their admin

Status: fixed

**Found by:** an independent check of the fixes of bugs 350 to 354.

## How it showed

Only in the library, in a meeting of two honest devices. A team was full on one. The other held 400 keys that its admin had revoked, and two revoked subkeys of one tablet. After a raise and a meeting with a device that had not heard, 145 of the 400 got a yes. Without the two subkeys none did.
Several tries on real daemons gave refusals instead, perhaps since the two subkeys were not both among the 257 that were sent.

## Cause

`busiest_subtree` goes down into any child with two entries, however many more its parent has itself. So `note_revoked` awaits the rest only below the tablet, and the list of unpaid revocations drops a subkey's, which does the same. By reading, the list did that before [the fix of bug 350](bug-350-some-of-the-sample-fitted.md) too.

## Fix

The device no longer guesses from the keys that come. By [the account](bug-412-more-than-eight-sponsors.md#fix) the carrier says that it has more below the admin.

## Test

`two_revoked_subkeys_do_not_draw_…` in `meetings/same_facts/no_room/unnamed.rs`, which was an expected failure, and is otherwise unchanged.
