# Bug 2770: `handover recover` took the copy of a removal for a new one

**Found by** an independent check of the handover's fixes. **Open.** The fix below was undone.

The fix of [bug 2751](bug-2751-a-late-copy-undoes-a-lower-removal.md) bred it. The leaver removed x, and alma, who had heard, put him back. After her recovery x was denied everywhere, even where the roster in force had listed him.

Her addition counted only if it was stored after the live removal. That was the successor's copy, which came later.

A removal is now held since its first record, live or not. A copy is known by the version and date that it shares with its original. The version alone would not do: the successor may remove x himself at the version of a cut-off removal.

Tests: `test_the_copy_of_a_removal_is_no_new_removal`, and `test_a_second_removal_at_the_same_version_is_a_new_one` for the other side.

Cost: a plan reads each of the team's edits, not one for each signer. Two admins' removals of one key, at one version and in the same second, count as one.

## Undone

The fixes of 2770 and 2774 let a removed member back in, in three ways (bugs 2780 to 2782). A member who is shut out shows in the plan, and `roster add` puts him back, so that is the lesser harm. [The patch](bug-2770-removals-by-date.patch) is kept, and the first test is marked.
