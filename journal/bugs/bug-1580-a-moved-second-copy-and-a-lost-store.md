# Bug 1580: a moved second copy and a lost store

**Found by:** [an independent check](../news-checked.md). It is open.

`never_restored` in `config.toml` is the only record of where the second copy is. A depot acknowledged a revocation and was stopped. The setting was changed or removed, and the store was lost before the next start.
The depot began an empty copy in the new place, caught up from a device that had not heard, and said that the thief was trusted. The former folder still had the revocation. Either fault alone does no harm.

To the device this looks like [bug 69](../../docs/known-issues.md), but it is not limit C: a copy is left, and a note of its place would find it. That is one more file, which can be lost or restored in turn, so it was not added.
After a loss of the store, start once with the former setting before changing it.

The tests are in `test_moved_second_copy.py`.
