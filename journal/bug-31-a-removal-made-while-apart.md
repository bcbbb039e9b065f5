# Bug 31: a removal made while two admins were apart was undone, with no flag

This also has the first half of bug 25: a thief cleared the flag on its own conflict by signing a higher version.

## How it showed

Sam removed Ben. Cora, out of reach, enrolled two people. Her version 3 listed Ben and won, and `status` showed nothing. The same happened with one edit each, if only Sam had heard that the admin who signed the last rosters was revoked.

## Cause

Any higher version counted as settling a conflict, even one signed without seeing it. And after a revocation Sam counted on from the live versions and Cora from the cut-off ones, so their rosters never met as a conflict.

## Fix

The highest version still wins, and no verdict changes. `trust/overridden.rs` keeps a conflict among the unsettled ones in two cases:

- One list dropped a member of the last shared roster, and every later roster lists it. The conflict names it as `brought_back`. It does not count if the next roster is by the admin who dropped it, or repeats one of the lists: those are choices.
- One key, not a root, signed two of the lists, and nobody outside its subtree has signed a higher version.

A new roster's version also follows cut-off versions, up to 256 above the live ones.

## Test

`RemovalsWhileApart` in `processes/test_hurried_use.py`, `library/trust/overridden.rs`, and the version 8 test in `cli/flagged.rs`.

## Tests that were replaced

- `checker/judge/rules.py::next_version` required the highest live version and one. It requires the new number, as exactly.
- `library/answers/racing.rs` required that no conflict below the version in force is unsettled, which is the bug. It still compares those above exactly. A team with none above may now show one real conflict below, and `overridden.rs` tests which.

## What it cost

`status` reads up to 64 rosters of each team that has had a conflict. An admin who brings a member back on purpose, in a list that is new, leaves the flag up until she removes the key and adds it again.

What is left:

- If Sam never held the revoked admin's rosters, or has compacted them away, his version meets no live one, and nothing is flagged. `a_removal_is_flagged_when_its_admin_never_held…` shows it, and is expected to fail. A roster does not name the one that it was made from, so these facts can be just those of Cora adding Ben back on purpose. A fix needs a new kind of fact that names it.
- The flag goes after 64 further versions, or if Cora's next roster repeats her last one.
- A thief who signs the second list with an admin of its own making looks like a coordinator and her team's admin, and can settle that conflict. The roster query still lists it.

## The independent check

The reproductions fail with the program of `d65c0dc`, and pass now.

**Skipping cut-off versions has opened a case.** Both admins have heard of a revocation, and only Cora holds the thief's roster. She skips its version and Sam does not, so her edit passes over his removal with no flag. Before, both took one version, which left Ben in too, but was flagged. `a_removal_is_flagged_when_only_the_other_admin…` shows it, and is expected to fail. The skip stays, since without it the removal is lost as silently whenever one admin has not yet heard of the revocation.

Not yet tried: whoever skips could also sign the members in force under the first version that she skips, which Sam's would meet as a conflict. The history checker would have to learn of that further fact.

Of the replaced tests, the judge's `next_version` is as exact as it was. `racing.rs` let any one settled conflict be flagged. It now allows that only if a list lacks a member who is in force, or one key signed two.

The flag that lapses after 64 versions, and the thief with an admin of its own making, now have tests in `overridden.rs` that are expected to fail. A repeated list has none: those are the very facts of an admin who chooses one list, which must settle a conflict.
