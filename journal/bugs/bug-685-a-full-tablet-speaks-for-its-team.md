# Bug 685: one full tablet ends a wiped device's doubt about its whole team

Status: fixed

**Found by:** an independent check of the fix of [bug 670](bug-670-a-yes-on-the-word-of-one-branch.md). The fault is older.

## How it showed

A team is full at both witnesses of two wiped devices, as in [bug 98](bug-98-a-subtree-that-was-never-handed-back.md). A thief in that team first fills its own tablet's allowance on each. Both were confirmed without the team's revocations. They met, and one said yes for 90 of 100 revoked subkeys.

## Cause

Any subtree that was full on the device cancelled the doubt about a left-out subtree around it. That was meant for a list that has been widened from the device's own full subtrees.

## Fix

A full subtree inside counts only if all that the peer has declined there is full on the device too (`FullSubtrees::is_only_at_peer`).

## Test

`a_full_tablet_does_not_end_the_doubt_about_its_team` in `thieves/never_stale/comeback/skipped.rs`, and a unit test in `meeting/full.rs`.

## What it cost

Such a device stays in doubt about that team and its region until a witness outside that region has not skipped it, as it does without the thief. If the list was widened, it doubts the wider subtree.

**Left:** a subtree that was widened only from ones that are full on the device is not doubted, as before. That takes more than 60 full subtrees in one meeting.

## The widened subtree

A wiped device now doubts every subtree that a meeting leaves out, unless all of it is full on the device. The list that told the two kinds of widening apart is gone.
It costs such a device its confirmation while more than 60 subtrees are full, until enough of their thieves are revoked. One thief's crowd is widened only to its own subtree.

Two tests pinned the old rule. `a_device_doubts_no_subtree_that_is_full_on_itself_however_many_are` is now `…_but_a_wider_one_that_is_left_out_for_them`: with 48 full tablets it is confirmed as before, and with 96 only once half are revoked. The unit test in `meeting/full.rs` is now `full_tablets_never_speak_for_their_team`, and expects the doubt in two more places.
