# Bug 5502: a store that is renamed, and comes back after another, still counts as current

Status: open (wrong yes). A store that is renamed, and renamed back after another has taken its place, still counts as current.

**Found by** an independent check of the store's fixes, on real programs. **Open.** It is older than the fix of [bug 4350](bug-4350-an-old-store-is-still-declared-current.md).

An operator renames `store/`. The device makes a new one, catches up and signs a removal. The operator deletes that store, and renames the first back. Its files are the originals, so it is still a witness, and lacks the removal.

The second folder speaks of another store. That counts only against a copy, since a store that has just been provisioned finds the same. A fix would have a provisioning replace that acknowledgement, safely against a kill. None was tried.

The marked test is `test_it_is_renamed_and_comes_back_after_another_store`.
