# Bug 2770: `handover recover` took the copy of a removal for a new one

Status: fixed

**Found by** an independent check of the handover's fixes. **Fixed.** The first fix was undone.

The fix of [bug 2751](bug-2751-a-late-copy-undoes-a-lower-removal.md) bred it. The leaver removed x, and alma, who had heard, put him back. After her recovery x was denied everywhere, even where the roster in force had listed him.

Her addition counted only if it was stored after the live removal. That was the successor's copy, which came later.

A removal is now held since its first record, live or not. A copy is known by the version and date that it shares with its original. The version alone would not do: the successor may remove x himself at the version of a cut-off removal.

Tests: `test_the_copy_of_a_removal_is_no_new_removal`, and `test_a_second_removal_at_the_same_version_is_a_new_one` for the other side.

Cost: a plan reads each of the team's edits, not one for each signer. Two admins' removals of one key, at one version and in the same second, count as one.

## Undone

The fixes of 2770 and 2774 let a removed member back in, in three ways (bugs 2780 to 2782). A member who is shut out shows in the plan, and `roster add` puts him back, so that is the lesser harm. [The patch](bug-2770-removals-by-date.patch) is kept, and the first test is marked.

## How it ended

The tool no longer guesses who knew what. `trust/membership.rs` uses only what is certain: one admin's edits are in order, and a key that was added once was dropped after that. A key that nobody dropped stays. Any other difference makes the member **disputed**, and the library signs nothing until a person has decided about him. That includes a removal that is cut off, which may be a thief's, and a roster of 0.1.0 that lacks him. So is her addition that a higher live version lacks, since that may have settled a conflict against it.

Gone from the copy are the order of the log, and the exception for an empty roster of 0.1.0. The old rule now only chooses whom a plan points out.

**Cost.** One question for each disputed member. A script or app that runs a late copy is refused there until it passes decisions. A stolen admin can cause such questions in her own teams, and answering ends them. A team whose live roster is too high to follow is left out until that roster falls.

The tests of 2770, 2774 and 2780 to 2782 now require that just that member is disputed, that neither the program nor the API signs without a decision, and that the decision holds.
