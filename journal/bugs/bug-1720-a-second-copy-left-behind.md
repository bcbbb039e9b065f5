# Bug 1720: the second copy is left behind, and the store is old or lost

**Found by:** [an independent check](../check-of-the-last-fixes.md), which ran what the fix of [bug 1580](bug-1580-a-moved-second-copy-and-a-lost-store.md) had left. It is open.

A depot acknowledged a revocation and was stopped, and `never_restored` was changed. In each case below it then met a device that had not heard, and said yes for the thief.

| the store | and | what the start says |
| --- | --- | --- |
| is put back to an old one | the new place still has the copy of an earlier stay, against the manual's advice | a warning |
| is put back to an old one | the copying fails, or another device is running in the former folder | a warning |
| is lost | `store.revocations-at` is lost, the device's folder is renamed, or the former folder is not there | nothing |

The pointer is rewritten even then, so a former folder that comes back is not read. **One start with the former setting brings the revocation back.** That was run for the first case, the lost pointer and the absent folder.

With the pointer lost or the folder absent, the device has lost every copy that it can find, which is limit C. So is a restore of its whole folder from before the change, which takes the setting back too, and gave the same yes.
The others are no limit: the device knows, or could read, where the later copy is.

## Why it stays

A refusal to start after any failed move would stop a whole store on a full disk. The cure for the first case is to read both copies and take in every revocation, since each proves itself.
That is a new path into the store, which runs before anything else at a start, and there was no time to have it checked.

The marked tests are in `test_moved_second_copy.py`.

## Measured

On real daemons of `215e0d4c`, a whole, old or lost store was combined with each of: nothing else, an earlier copy in the new place, a renamed folder, a lost pointer.

| `never_restored` | yes for the thief, of those 12 |
| --- | --- |
| is not changed | 0 |
| is changed, and the device starts once before its store is harmed | 0 |
| is changed, with no such start | **5**, and one refuses to start |

The five are an old store with any of the three mishaps, and a lost one with the last two. So each takes the change and two faults, all between two starts. The first table lacks two of them: an old store with a renamed folder or a lost pointer.
