# Bug 31: a removal made while two admins were apart was undone, with no flag

Status: open (old data). An undone removal is not flagged if release 0.1.0 signed it.

**Found by:** the search for bugs at `d65c0dc`, before any fix.

This also has the first half of bug 25: a thief cleared the flag on its own conflict by signing a higher version.

## How it showed

Sam removed Ben. Cora, out of reach, enrolled two people. Her version 3 listed Ben and won, and `status` showed nothing. The same happened with one edit each, if only Sam had heard that the admin who signed the last rosters was revoked.

## Cause

Any higher version counted as settling a conflict, even one signed without seeing it. And after a revocation Sam counted on from the live versions and Cora from the cut-off ones, so their rosters never met as a conflict.

## Fix

The highest version still wins, and no verdict changes. A roster does not name the one that it was made from, so an edit that never saw a removal has the same rosters as a member who is put back on purpose. The first fix took such rosters for a choice, unless two of them shared a version. Now the choice must show (`trust/undone.rs`):

- A member in force is flagged as `brought_back` if a list dropped it and every later version lists it. That needs no conflict, and goes back any number of versions.
- It is not, if the admin who first listed it again has herself signed a list without it since the removal, or repeats one of the lists in conflict.
- Nor if she says so. `edit_roster` knows which roster she saw, and signs a fact of kind 6 (`trust/readmission.rs`) in the same commit, only where the new roster would be flagged. Having her sign the other admin's list again would need no new kind, but would let a thief's list outlast the thief.

A new roster's version also follows cut-off versions, up to 256 above the live ones. [Bug 25](bug-25-conflicts-hidden-from-the-status.md) has the flag that a thief's own higher version does not clear.

## Test

`RemovalsWhileApart` in `processes/nothing_unasked/test_hurried_use.py`, `library/trust/overridden.rs`, and the version 8 test in `cli/flagged.rs`. The three tests that were expected to fail pass unchanged, and were seen to fail just before.

`library/trust/edits_apart.rs` has three admins edit at random, and knows which roster each edit was made from. Seed 2075 broke the new rule as first written: an admin who later edited the list that had undone his removal counted as having chosen it. Now only the signers of the very next version count.

By hand, with real daemons: a fact of kind 6 went through a device of `d65c0dc` in complete meetings, and all four devices had one digest and no flag. A member whom that release put back was flagged.

## Tests that were replaced

- `checker/judge/rules.py::next_version` required the highest live version and one. It requires the new number, as exactly.
- `library/answers/racing.rs` required that no conflict below the version in force is unsettled, which is the bug. It still compares those above exactly. A team with none above may now show one real conflict below, and `overridden.rs` tests which.
- `racing.rs` again: it let only a version with two lists be flagged, which is the rest of the bug. It now also allows a single list that lacks a member in force, if a lower roster has that member and another key signed a higher one. And two lists from one team admin's subtree count as one key's. It is as exact as before above the version in force.

## What it cost

- `status` looks at every team that has rosters, once after a start, and each time at those with two live signers. There it reads the index, and the rosters below the last admin's unbroken run. A thief can lengthen that within its allowance. Such teams count towards the 4,096 after which a page ends. Not measured.
- A small fact, when an edit puts back a member whom another admin dropped.
- A flag too many where that fact is missing: the member was put back by an earlier release, by `sign_roster`, which names no basis, or over a conflict. Removing the key and adding it again clears it.

What is left:

- If every earlier roster with the member is cut off, and the removal came without [its word](#when-the-edited-roster-is-cut-off), only a device that still holds the last of them raises the flag. That is a removal by an earlier release, by `sign_roster`, or by a first roster after a fall.
  It is forced: elsewhere those are the very facts of a new member whom the other admin added, so a flag for one is a flag for both. `a_removal_is_flagged_where_no_earlier_roster…` is expected to fail.
- A roster that repeats one of the lists in conflict settles it. Those are the very facts of an admin who chooses that list.

## When the edited roster is cut off

Two cases were left, and both lacked the roster that had been edited. A removal looked like a member who was never there. And an admin who edited the roster that had undone his removal looked as if he had taken it back (seed 2179).

So an edit of another's roster now says what that listed, in a fact of kind 7 (`trust/edited.rs`): the keys that it drops, and the flagged ones that it keeps. The first count as dropped, and the second are not the editor's choice. None is needed for his own roster or one from above him, which is not cut off without his.

Seed 2179 has lost its mark. `a_removal_by_an_edit_is_flagged_…` is the other case with a real edit, and `…when_only_its_own_admins_rosters_are_left` has a team with one live signer.
Seeds 7437, 13531 and 15794 broke the first form of the rule, in which the word counted only in a version without a conflict. They are a test now. With the mend, seeds 0 to 39,999 all pass.
With real daemons the fact went through a device of `d65c0dc`, all had one digest, and a device that joined after the revocation showed the flag.

It costs a small fact with such an edit, which a handover copies since [bug 503](bug-503-a-handover-loses-a-flag.md). `status` reads the notices of each admin whose teams it looks at, up to 16,384, once in a call. An independent check dropped all 1,024 members of another admin's roster in one edit, with real daemons. Its facts went through a device of `d65c0dc` in complete meetings. By reading, a thief's fact of kind 7 can add a flag and change no verdict.

## The independent check

This was of the first fix. The cases that it marked as expected to fail are fixed now.

The reproductions fail with the program of `d65c0dc`, and pass now.

**Skipping cut-off versions has opened a case.** Both admins have heard of a revocation, and only Cora holds the thief's roster. She skips its version and Sam does not, so her edit passes over his removal with no flag. Before, both took one version, which left Ben in too, but was flagged. `a_removal_is_flagged_when_only_the_other_admin…` shows it, and is expected to fail. The skip stays, since without it the removal is lost as silently whenever one admin has not yet heard of the revocation.

Of the replaced tests, the judge's `next_version` is as exact as it was. `racing.rs` let any one settled conflict be flagged. It now allows that only if a list lacks a member who is in force, or one key signed two.

The flag that lapses after 64 versions, and the thief with an admin of its own making, now have tests in `overridden.rs` that are expected to fail. A repeated list has none: those are the very facts of an admin who chooses one list, which must settle a conflict.

## A second independent check

This was of the rule with kind 6. It found no case in which `skips` hides a flag, by reading, and ran the seeds above. A thief's 2,000 teams with two signers, and one with 6,000 versions, made `status` take 0.14 s in a test build.

The last change to `racing.rs` allows more than before, as it must, and only lists that lack a member in force whom a lower roster has. It is as exact above the version in force. Below that it never demanded a flag, which `edits_apart.rs` does.

## Since then

[Edits are now recorded](../decisions/roster-edits.md). A removal by release 0.1.0 has none, and is not flagged.

That stays open, since two histories have the same live facts. In one, sam's 0.1.0 drops zoe from a roster that has since been cut off, while cora edits on. In the other, zoe was never listed, and cora adds her. A flag for the first is a false one for every addition in a conflict. [Bug 1030](bug-1030-removals-that-the-last-release-signed.md#an-attempt) has the attempt for a device that still holds the cut-off roster.

## A check of that argument

It holds only if no live edit of cora's shows whom she added, as when she too runs 0.1.0. That is the marked test's case. If she records her edits, the second history has one that adds zoe and the first has none, so it needs another twin.

And the price in the second history is a false flag, which stops nobody. So it shows that no rule flags exactly. To be silent there is a choice.

To flag both histories [was tried, and undone](bug-1030-removals-that-the-last-release-signed.md#a-second-attempt).

## Checked against a later review

That review of the known bugs listed this case, and proposed no fix of its own. The journal has two attempts with patches, under bug 1030, and both flagged members whom nobody had dropped. No verdict is at stake, since the highest version wins either way. So no further attempt was made.
