# Bug 4350: `declare-current` still confirmed some old stores

Status: fixed

**Found by** [an independent check](../checks/store-fixes-checked.md) of the fix of [bug 3422](bug-3422-declared-current-with-a-loss.md), of which it is the rest. **Fixed.**

A backup that lacks a removal is restored as the field guide says, and the operator wrongly says that the folder was only moved. The store became a witness in these cases:

- **It is restored twice.** The first start noted the loss in the manifest, and set the second folder's `acknowledged` back. The second restore erases that note.
- **It is from before a `provision` or a wipe.** The second folder then speaks of another store, which counts for nothing.
- **`never_restored` changes at that start.** `acknowledged` does not follow the second copy.

Reading found a fourth: a backup of a running device may have a whole commit beyond its head. A start acknowledged that in the second folder before it looked there.

## Fix

All of it is in `store/old_copy.rs`, with no new file on disk.

- A start leaves an acknowledgement that shows a loss. Only a commit, or the loss's mending, replaces it.
- A store that is a copy has lost facts if the acknowledgement is of another store, or does not fit its open segment. Any other store puts its own there at its start.
- A move takes it along. If both folders have one, that stays which says more against the store.

The tests are in `test_declared_with_a_loss.py`. The two marked ones are unmarked, and two new ones were seen to fail.

**Cost.** At most one write of 24 bytes at a start, and two syncs in a move. Whoever provisions under release 0.2.0, and copies the folder before this release has run on it again, needs `--handed-in-again` too.
If the second folder is lost or put back as well, the operator's word is all there is, as before.

An independent check ran 15 moves and restores on real programs, some with release 0.2.0 between. It found bugs [5502](bug-5502-a-store-that-is-renamed-and-comes-back.md) and [5503](bug-5503-a-former-card-after-a-provisioning.md). This fix also bred [bug 5501](bug-5501-a-torn-commit-in-an-old-store.md).

## Restored again after a failed commit

The first commit of an old store set the second folder's acknowledgement back to that store's head, so that a torn write would not pass for damage. If the commit then failed, the same backup matched it, and showed no loss.

The review proposed a file `lost` in the second folder. Every move would have had to carry it, and every new store to remove it. Instead that commit now writes an acknowledgement that names no store: its id is inverted. A torn write still passes for one, and a restored store meets the existing rule that another store has run here. A commit that succeeds replaces it, and so does mending the loss. The last release reads it as another store's too.

The tests are in `old_head.rs`. **Cost:** no further write, sync or refusal.
