# Bug 8902: a subtree that is full at the witness stopped every team with over 256 admins

Status: fixed

**Found by** the history checker, in [an independent check](../checks/check-of-the-faster-meeting.md). A region had had 611 admins. After a meeting that left out only the full subtree of `north/small`, a device refused five requests about other teams as `not_agreed`, until its next complete meeting.
That breaks promise 11. No answer was wrong, and the speed work did not breed it.

**Cause.** A witness does not speak for a team if one of that team's admins lies in a subtree that is full there. Past `team_admins`, revoked ones included, the admins are not listed, and every full subtree was taken to hold one.

**Fix.** Past the cap, the index is asked whether that subtree has an admin of the team, as it is for the device's own full subtrees. A revoked one still counts.

**Test.** `meetings/same_facts/no_room/many_admins.rs` failed before.
