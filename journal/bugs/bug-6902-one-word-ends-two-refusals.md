# Bug 6902: the cure for a lasting wait also closed the gap

Status: fixed

**Found by** [an independent check](../checks/full-and-restored-disks.md). The fix of [bug 3](bug-03-tight-disks-and-crowds.md) bred it, and it was never released.

A device waited for more revocations than it could name, and also had a gap. The first refusal tells the operator to import those revocations and declare that they were handed in again. That closed the gap as well, so the device answered about teams without the rosters that a carrier had held back.

**Fix.** A declaration that ends a lasting wait leaves the gap open, as one that ends the alarm does. A second declaration closes it.

**Test.** `the_word_that_ends_a_lasting_wait_leaves_a_gap_open` in `left_behind.rs` failed without the fix.
