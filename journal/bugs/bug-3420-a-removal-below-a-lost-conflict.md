# Bug 3420: a lost removal is not awaited below a lost conflict

Status: fixed

**Found by** an independent check of the fix of [bug 371](bug-371-an-answer-before-the-remnants.md), of which it is a rest. **Fixed.**

## How it showed

An admin removed a member in version 2, and then signed version 3 twice. A gate lost all three to damage, and refused. A peer brought only the conflict, so version 1 came into force, and the gate said `allowed`. Before that fix it said so at once.

## Cause

The repair named only a signer's highest lost version of a team (`store/recovery/lost_rosters.rs`). The list kept only two rosters for each, so by reading a full disk had the same gap. But a version in conflict gives way to the one below it.

## Fix

The repair names every lost roster, and its special case is deleted. In the list a signer's highest two for a team keep their places, and the lower ones share what is left of the 4,096. One that lies below the version in force stops nothing, as before.

`test_only_the_conflict_comes_back` is unmarked. `and_one_below_conflicts_that_come_back_without_it` has four conflicts of two signers.

**Cost:** a longer list after damage or a full disk, within the same cap. Beyond 4,096 lost rosters the lowest versions are not awaited, as none is after a wipe.
A full disk adds lower versions only until 16 rosters are listed, since a first version of the fix let a thief's eat into the reserve. With more declined than that, the gap stays there.

Its marked test is `a_removal_is_awaited_below_eight_declined_conflicts`. With seven the device refuses.

## With the gap

A meeting in which the disk declines anything opens [the gap](../decisions/the-gap.md), whatever the list holds. Where no peer is involved, it opens as soon as the list drops a valid roster or admin. After an import, repeating that import closes it.
The marked test has lost its mark, and `also_in_an_import_until_that_is_repeated` is new.
