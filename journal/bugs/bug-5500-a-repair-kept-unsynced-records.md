# Bug 5500: a repair kept records that it had not synced

Status: fixed

**Found by** an independent check of the store's fixes, which traced seed 6 of `--wide-damage` under a patch for [bug 85](bug-85-an-old-head-hid-a-loss.md). **Fixed.** It was not shown on real programs.

An old store is put back, and a commit is killed while it writes. The second folder knows of a longer log, so a repair keeps the intact records. It took that length as proof that they were synced. A later power cut dropped eight revocations that the device had listed as held. Six came back at the start.

A repair now syncs all that lies beyond the store's own head and index. The fix of [bug 4350](bug-4350-an-old-store-is-still-declared-current.md) had made the case much likelier, through [bug 5501](bug-5501-a-torn-commit-in-an-old-store.md).

The test is `a_repair_of_an_old_store_syncs_what_it_keeps_of_a_killed_commit`. It and the seed fail without the fix, and pass with it.

**Cost.** One more write and sync in such a repair.
