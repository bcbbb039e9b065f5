# Bug 1501: a provision that fails makes a partial device whole, and it no longer starts

Status: fixed

**Found by:** [an independent check](../checks/partial-check.md), on real daemons.

After `join --keep north`, a wipe or a lost manifest, `provision` with a misspelt folder left a whole store. Each start then said that `keep` cannot be narrowed.
The command opened the old store without `keep`, so that it could narrow one, and that open made the store. It now leaves `keep` out only if the store keeps more.

The test is `test_a_provision_that_fails_leaves_it_partial`.
