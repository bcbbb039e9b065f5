# Bug 1580: a moved second copy and a lost store

Status: fixed

**Found by:** [an independent check](../checks/news-checked.md). It is fixed.

`never_restored` in `config.toml` is the only record of where the second copy is. A depot acknowledged a revocation and was stopped. The setting was changed or removed, and the store was lost before the next start.
The depot began an empty copy in the new place, caught up from a device that had not heard, and said that the thief was trusted. The former folder still had the revocation. Either fault alone does no harm.

To the device this looks like [bug 69](../../README.md#known-issues), but it is not limit C: a copy is left, and a note of its place would find it.

## The fix

A **pointer** beside the store, `store.revocations-at`, names the folder that the last start used. There is none by default. If a start is given another folder, the files with revocations are copied there first (`platform/second_place.rs`).
Before, they moved only from the default place, and only into a folder with no seal. So going back to an earlier place forgot them too.

| option | verdict |
| --- | --- |
| Keep the copy beside the store, and only the seal and the note in the named folder | No new file, but a restore of the device's whole folder would forget revocations that it now keeps |
| A symbolic link as the pointer | A backup that follows links would restore the folder that must never be |
| Empty the former folder, so that there is never an outdated copy | Built first, and it passed. A second opinion found that an old pointer could then take the copy of a stopped device that has been given that folder. Now only the default place is emptied |
| Let the files that the pointer names replace any others | A pointer from a backup would put an old copy over the latest |
| Never start after a failed move | A full disk, or a restored `store.revocations/`, would keep a whole store from carrying revocations |
| **Copy, overwrite nothing, and after a failure refuse to start only if the store is gone too** | Built |

Only the files with revocations are taken, since the host may keep its own in that folder. The pointer counts only at its own path, so a copy of a device's folder has nothing to do with the original's.

## What is left

Beside the changed setting and a store that has lost revocations, each of these needs a third fault. They are now [bug 1720](bug-1720-a-second-copy-left-behind.md).

- The pointer is lost or old, or the device's folder has been renamed, or the former folder is not mounted. The device then sees what it would if every copy were lost.
- The copying fails, or the new place still has the copy of an earlier stay, and the store is old rather than gone. The start warns and goes on.

The tests are in `test_moved_second_copy.py`, where two lost their marks and nothing else changed, and in `seals/moving.rs`.
