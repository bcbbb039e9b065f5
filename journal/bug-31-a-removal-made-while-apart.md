# Bug 31: a removal made while two admins were apart was undone, with no flag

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

`RemovalsWhileApart` in `processes/test_hurried_use.py`, `library/trust/overridden.rs`, and the version 8 test in `cli/flagged.rs`. The three tests that were expected to fail pass unchanged, and were seen to fail just before.

`library/trust/edits_apart.rs` has three admins edit at random, and knows which roster each edit was made from. Seed 2075 broke the new rule as first written: an admin who later edited the list that had undone his removal counted as having chosen it. Now only the signers of the very next version count.

By hand, with real daemons: a fact of kind 6 went through a device of `d65c0dc` in complete meetings, and all four devices had one digest and no flag. A member whom that release put back was flagged.

## Tests that were replaced

- `checker/judge/rules.py::next_version` required the highest live version and one. It requires the new number, as exactly.
- `library/answers/racing.rs` required that no conflict below the version in force is unsettled, which is the bug. It still compares those above exactly. A team with none above may now show one real conflict below, and `overridden.rs` tests which.
- `racing.rs` again: it let only a version with two lists be flagged, which is the rest of the bug. It now also allows a single list that lacks a member in force, if a lower roster has that member and another key signed a higher one. And two lists from one team admin's subtree count as one key's. It is as exact as before above the version in force.

## What it cost

- `status` looks at every team that has rosters, once after a start, and each time at those with two live signers. There it reads the index, and the rosters below the last admin's unbroken run. A thief can lengthen that within its allowance. Such teams count towards the 4,096 after which a page ends. Not measured.
- A small fact, when an edit puts back a member whom another admin dropped.
- A flag too many where that fact is missing: the member was put back by an earlier release, by `sign_roster`, which names no basis, over a conflict, or by a leaver whose roster a successor has copied. Removing the key and adding it again clears it.

What is left:

- If every earlier roster with the member is cut off, only a device that still holds the last of them raises the flag, as the two admins' own do until they compact. Elsewhere the facts are those of a new member. `a_removal_is_flagged_where_no_earlier_roster…` is expected to fail. Only a further fact with every removal would mend it, which was not tried.
- A roster that repeats one of the lists in conflict settles it. Those are the very facts of an admin who chooses that list.
- If the admin who removed edits the roster that undid it, past the flag, and its signer is then revoked, the flag goes: the live rosters are those of an admin who takes back his own removal. Seed 2179 is that, and is expected to fail. The seeds below it pass, and none above it was run. A way, not tried: take a member for inherited if the cut-off roster just before lists it.

## The independent check

This was of the first fix. The cases that it marked as expected to fail are fixed now.

The reproductions fail with the program of `d65c0dc`, and pass now.

**Skipping cut-off versions has opened a case.** Both admins have heard of a revocation, and only Cora holds the thief's roster. She skips its version and Sam does not, so her edit passes over his removal with no flag. Before, both took one version, which left Ben in too, but was flagged. `a_removal_is_flagged_when_only_the_other_admin…` shows it, and is expected to fail. The skip stays, since without it the removal is lost as silently whenever one admin has not yet heard of the revocation.

Of the replaced tests, the judge's `next_version` is as exact as it was. `racing.rs` let any one settled conflict be flagged. It now allows that only if a list lacks a member who is in force, or one key signed two.

The flag that lapses after 64 versions, and the thief with an admin of its own making, now have tests in `overridden.rs` that are expected to fail. A repeated list has none: those are the very facts of an admin who chooses one list, which must settle a conflict.
