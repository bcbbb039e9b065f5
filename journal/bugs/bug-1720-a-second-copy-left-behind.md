# Bug 1720: the second copy is left behind, and the store is old or lost

Status: fixed

**Found by:** [an independent check](../checks/check-of-the-last-fixes.md), which ran what the fix of [bug 1580](bug-1580-a-moved-second-copy-and-a-lost-store.md) had left. **Partly fixed.**

A depot acknowledged a revocation and was stopped, and `never_restored` was changed. In each case below it then met a device that had not heard, and said yes for the thief.

| the store | and | what the start says |
| --- | --- | --- |
| is put back to an old one | the new place still has the copy of an earlier stay, against the manual's advice | a warning |
| is put back to an old one | the copying fails, or another device is running in the former folder | a warning |
| is lost | `store.revocations-at` is lost, the device's folder is renamed, or the former folder is not there | nothing |

The pointer is rewritten even then, so a former folder that comes back is not read. **One start with the former setting brings the revocation back.** That was run for the first case, the lost pointer and the absent folder.

With the pointer lost or the folder absent, the device has lost every copy that it can find, which is limit C. So is a restore of its whole folder from before the change, which takes the setting back too, and gave the same yes.
The others are no limit: the device knows, or could read, where the later copy is.

## The fix

A start unites every copy that it can find into the new place, syncs that, and only then moves the pointer (`revocations/moving.rs`). Entries that the second copy lacked get a checkpoint that no store has passed, so the usual restore verifies them and takes them in. The home's records and losses are united too.

- If that fails, or the pointer cannot be read, or cannot be written after a move, the device does not start, and says what to do. A failed read used to count as no pointer.
- The former folder is read without a lock, so a renamed or copied device follows its pointer too.
- If neither the former nor the new folder has a copy, the device waits for that volume, or for the pointer to be deleted.

**Cost.** A changed setting on a full disk stops the start until there is room or the setting is put back. A bad sector under the pointer stops it until the file is deleted. A name or an alarm from an earlier stay comes back with that folder.

## A lost pointer, and a folder that is not mounted

The bar now [repeats the pointer](bug-2260-a-restore-undoes-the-pointer.md), so either may be lost.

A former folder that is not mounted, beside the copy of an earlier stay, looked like a folder that the host had moved. So the folder now holds the path under which it was last used, in `last-path`. Unless that is the missing one, the start is refused. Always to refuse would have stopped an app that moves its folder. The folder's inode would not outlast a move to another volume.

**What is left.** The copy is still missed if the setting changes, the store is lost, the former folder is out of reach, and the device's own folder has a new path, all between two starts. Both folders must have been on one volume, since [a missing volume](bug-3050-a-start-without-the-card.md) stops the start.
Take that history, and one in which an app is restored on a new iPhone: its container has a new path, and the second folder was rightly in no backup. In both, the pointer and the bar were written under another path, and name a folder that is not there. In the second it never will be, and no person can delete a file, so a refusal would stop that app for good.
A device that has not yet started with this release has no bar, and is as before.

The tests are in `test_moved_second_copy.py`, `test_lost_pointer.py` and `seals/moving.rs`.

## Measured before the fix

On real daemons of `215e0d4c`, a whole, old or lost store was combined with each of: nothing else, an earlier copy in the new place, a renamed folder, a lost pointer.

| `never_restored` | yes for the thief, of those 12 |
| --- | --- |
| is not changed | 0 |
| is changed, and the device starts once before its store is harmed | 0 |
| is changed, with no such start | **5**, and one refuses to start |

The five are an old store with any of the three mishaps, and a lost one with the last two. So each takes the change and two faults, all between two starts. The first table lacks two of them: an old store with a renamed folder or a lost pointer.

**An independent check of that argument,** by reading: it holds for an app. It does not cover the daemon, whose operator can delete the pointer, so a refusal there would stop nobody for good. The host knows which of the two it is.

## The daemon's case

Fixed. Except on Android and iOS, a device whose folder has a new path now waits for the former folder like any other. The marked test has lost its mark, and now mounts the folder when it is told to.

**Cost.** A device's folder that is restored under another path, with another `never_restored` and without its second folder, starts only once the files that the refusal names are deleted.

**What is left.** On a phone the two histories above hold. No test shows that, since none is built for one. And after a rename, a copy in the new folder is believed if it has no `last-path`, which may be one of an earlier stay under release 0.2.0. To demand matching seals there was tried, and stopped a device whose two folders had been moved together.

## Only a person gives a folder up

A start now fails whenever the folder that last had the copy is missing, on every system. A copy in the new place stands in for it only if its `last-path` names that folder. One without that file, from release 0.2.0, must lie to the device's folder as the missing one did, or have seals which show that the store last ran with it. The seals alone were tried again, and again stopped an app whose container had moved. That also holds for a pointer with no bar, as release 0.2.0 leaves it, which used to be believed to be old.

The phones' exception existed because nobody can delete a file for an app. So the word is now a call: `Platform::abandon_former_folder`, `meetsync abandon-folder`, and `abandon_former_folder` in the bindings, whose error is `FormerFolder`. It makes the same move as a start, so it takes all that can be read. It then removes the new folder's seal, so that a copy which may lack revocations speaks for no lost store. A fault of the new folder is never abandoned. After that word, with the store lost too, every copy is gone, which is bug 69.

The marked test expected the revocation to be found while its only copy was out of reach, which no program can do. It now mounts the folder when it is told to, like its neighbours, and fails without the fix. More are in `test_abandoning.py`, `seals/moving.rs` and the bindings' `test_folders.py`.

**Cost.** Nothing for a device without `never_restored`, which is how phones run by default, nor for one whose second folder is cleared in place, or moves along with its container. These do not start until a person speaks, and carry no revocations meanwhile:

- an app with a second folder outside its device's folder, that is restored under a new path without it;
- a device of release 0.2.0 whose second folder alone has a new path at the upgrade, if it was copied there or the device was waiting for a second word;
- a device's folder that is restored from nothing, with a config that names a later folder than its pointer does, after the former was deleted.
