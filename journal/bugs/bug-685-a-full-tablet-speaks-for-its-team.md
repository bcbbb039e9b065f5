# Bug 685: one full tablet ends a wiped device's doubt about its whole team

**Found by:** an independent check of the fix of [bug 670](bug-670-a-yes-on-the-word-of-one-branch.md). The fault is older.

## How it showed

A team is full at both witnesses of two wiped devices, as in [bug 98](bug-98-a-subtree-that-was-never-handed-back.md). A thief in that team first fills its own tablet's allowance on each. Both were confirmed without the team's revocations. They met, and one said yes for 90 of 100 revoked subkeys.

## Cause

Any subtree that was full on the device cancelled the doubt about a left-out subtree around it. That was meant for a list that has been widened from the device's own full subtrees.

## Fix

A full subtree inside counts only if all that the peer has declined there is full on the device too (`FullSubtrees::is_only_at_peer`).

## Test

`a_full_tablet_does_not_end_the_doubt_about_its_team` in `thieves/comeback/skipped.rs`, and a unit test in `meeting/full.rs`.

## What it cost

Such a device stays in doubt about that team and its region until a witness outside that region has not skipped it, as it does without the thief. If the list was widened, it doubts the wider subtree.

**Left:** a subtree that was widened only from ones that are full on the device is not doubted, as before. That takes more than 60 full subtrees in one meeting.
