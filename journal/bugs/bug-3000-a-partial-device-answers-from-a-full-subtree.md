# Bug 3000: a partial device allowed a removed member where whole devices had no room

Status: fixed

**Found by** an independent check of the core. **Fixed.**

## How it showed

A team had used its 64 MB. The root declined a roster that removed a member, and refused about that team. A partial gate with the same facts said `allowed`, with the root as its witness. So did a new device that was only briefed.

## Cause

[The rule](bug-16-no-room.md) assumes that a device which takes a full subtree from a peer finds it full too. But a partial store allows a team 600 MB, and a briefed one does not hold the subtree yet.

## Fix

Each witness names the admins' subtrees in which it has no room. A partial or briefed device does not count that meeting for their teams' rosters. A liar thus spoils only its own word. A partial device also refuses by itself once a subtree has passed the floor of its allowance.

That last rule bred [bug 3320](bug-3320-a-partial-device-refuses-in-a-large-network.md).

## Test

`meetings/same_facts/no_room/partial.rs`. Its depot had the default allowances, and so had room. It now has the gate's.

## What it cost

Such a device refuses where its witness does, and needs one meeting after the raise.

## What is left

A witness of release 0.2.0 names a full subtree only once that has declined a fact since its start.

A device that keeps one team still answers on the word of another such device, although a whole one has called their region full. That witness has room, and has declined nothing, so this is limit B. The other history is a thief of any team who poses as whole and says the same of a region with room: neither phone holds that region's facts, so both see the same. A refusal would let it stop any team's phones.

**An independent check of those histories,** by reading: they hold for a witness outside the region's chain. They do not cover a root or that coordinator, whose thief could stop the team anyway.

## A key above the subtree is believed

So a witness that calls its own subtree full, or one below it, overrules every other witness for the teams there, for as long as its agreement counts. That is one period, and ends at once if that key is revoked or cut off. Only the same witness's later word ends it sooner: another key above may hold too little to know. The awaited list keeps the word.

A second opinion asked that a tablet which calls its own subtree full stop no team. It does not, since the subtree must hold an admin of the team.

It costs refusals for up to one period after a raise, on a phone that heard that key and does not meet it again. The tests are `so_does_one_that_keeps_only_a_team_of_a_region_that_a_root_has_called_full` and `no_room/called_full.rs`.

An independent check found two ways to lose that word early: [later witnesses](bug-7104-later-witnesses-push-out-a-roots-word.md) and [a restart](bug-7105-a-restart-forgets-that-a-region-is-full.md). Both are fixed.
