# Bug 176: of an admin that signs for several teams, only one team's rosters were sent unasked

Status: fixed

**Found by:** an independent check of the fix of bug 105.

## How it showed

On real daemons, an admin signed for two teams, and its subtree was full on both sides with different junk. One side held the next roster of each team. After a raise the other refused about the first team, and answered from the old roster of the second.

## Cause

The [unasked rosters](bug-105-a-thief-uses-up-the-samples.md) were an admin's first two by address, and addresses sort by team before version.

## Fix

They are now the first two for each of its teams (`Samples::unsought`). Eight are sent, as before.

## Test

`so_it_is_with_each_team_for_which_one_admin_signs` in `no_room/scenes.rs` failed without the fix. The real daemons then refused about both teams.

## What it cost

Up to about a thousand more searches of the index for a subtree that is left out. An independent check only read the fix, and found nothing.
