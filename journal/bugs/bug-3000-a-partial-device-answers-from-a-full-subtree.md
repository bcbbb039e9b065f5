# Bug 3000: a partial device allowed a removed member where whole devices had no room

**Found by** an independent check of the core. **Partly fixed.**

## How it showed

A team had used its 64 MB. The root declined a roster that removed a member, and refused about that team. A partial gate with the same facts said `allowed`, with the root as its witness. So did a new device that was only briefed.

## Cause

[The rule](bug-16-no-room.md) assumes that a device which takes a full subtree from a peer finds it full too. But a partial store allows a team 600 MB, and a briefed one does not hold the subtree yet.

## Fix

A partial device judges the room by what a whole one allows (`Allowances::lacks_room_at_peers`). It counts each child only up to what a whole one would take of it. Otherwise a thief could put its 600 MB on the phone directly, and stop the whole region's answers there.

A briefed device takes no witness's word for its teams' rosters in a subtree which that witness says is full.

## Test

`meetings/same_facts/no_room/partial.rs`.

## What it cost

In a network of over 1.6 GB, whole devices allow a share that is above the floor. A partial one then refuses about a team of over 63 MB before they do, until its sponsor raises the allowance.

## What is left

A witness names a full subtree only once that has declined a fact since its start. And a device that keeps one team cannot see that its region is full. Either device then answers from the rosters that its witness holds. Ending that needs a new message. The marked tests are `and_so_does_one_that_keeps_only_a_team_of_a_full_region` and `and_also_once_that_sponsor_has_restarted`.
