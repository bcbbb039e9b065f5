# Bug 5502: a store that is renamed, and comes back after another, still counts as current

Status: fixed

**Found by** an independent check of the store's fixes, on real programs. It is older than the fix of [bug 4350](bug-4350-an-old-store-is-still-declared-current.md).

An operator renames `store/`. The device makes a new one, catches up and signs a removal. The operator deletes that store, and renames the first back. Its files are the originals, so it is still a witness, and lacks the removal.

The second folder speaks of another store. That counts only against a copy, since a store that has just been provisioned finds the same. A fix would have a provisioning replace that acknowledgement, safely against a kill. None was tried.

The marked test is `test_it_is_renamed_and_comes_back_after_another_store`.

## Fix

A store gets an empty file, `paired`, once the second folder's acknowledgement names it and is synced (`store/old_copy.rs`). If a paired store later finds another store named there, that one has run in between, and this one has lost facts. The marked test is unmarked.

**The first design was the reverse:** `provision` left a marker, and a caught-up store without one counted as displaced. An independent check asked what becomes of a store that the last release provisioned and never started: it has no marker, and would have lost its past. So would a wiped store that caught up while its second folder took no write. And a backup with the marker in it would have brought the bug back. With `paired`, a missing file raises no false alarm, and `provision` is unchanged.

**Cost.** One sync at a store's first start, and no refusal in plain use. A store that the last release ran and that is renamed before this one has started it is missed, as before. A second folder from before a `provision` would now have displaced a store that returns to it, so [bug 5503](bug-5503-a-former-card-after-a-provisioning.md) was fixed too.
