# Bug 4350: `declare-current` still confirms some old stores

**Found by** [an independent check](../store-fixes-checked.md) of the fix of [bug 3422](bug-3422-declared-current-with-a-loss.md), of which it is the rest. **Open.**

A backup that lacks a removal is restored as the field guide says, and the operator wrongly says that the folder was only moved. The store becomes a witness in these cases:

- **It is restored twice.** The first start noted the loss in the manifest, and set the second folder's `acknowledged` back. The second restore erases that note.
- **It is from before a `provision` or a wipe.** The second folder then speaks of another store, which counts for nothing.
- **`never_restored` changes at that start.** `acknowledged` does not follow the second copy.

Before that fix, every such backup was confirmed. `test_it_is_restored_twice` and `test_it_is_from_before_a_provisioning` are marked.

**No fix was built,** and none is ruled out. The second folder could keep the note of a loss until that is mended, and take it along in a move. Another store's id could count as a loss in a store that has not caught up. That needs an acknowledgement at each start, or a folder that is moved right after `provision` would pass for damaged.
