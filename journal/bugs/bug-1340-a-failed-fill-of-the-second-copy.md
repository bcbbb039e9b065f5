# Bug 1340: a fill of the second copy fails, and the device shows the revocations all the same

Status: fixed

**Found by** the simulator, at seed 930002888. **Fixed.** It broke line 3 of [the contract](../../docs/promises.md).

## What happened

A device was provisioned, so only its log had the snapshot's revocations. Its first start was to fill the second copy, but one record lay in a bad sector, and that failed the whole batch.
The error was dropped on purpose, so that a full second disk stops no answers. The device listed the revocations, and a wipe then took them all.

We first suspected the failed provisioning and the repair, which come later in the story. Printing the result of each fill showed the one that had failed.

## The kind

A commit never shows a revocation that is in one file alone. But some pass through no commit: a shared snapshot's ([bug 1222](bug-1222-provisioned-beside-a-full-disk.md)), and those of a copy that is lost and cannot be written again.
For those the fill was the only way into a second file, and it was allowed to fail.

## The fix

When a fill fails, the copy is compared with the index, and the home gets what it lacks (`second_copy/uncopied.rs`): whole revocations while under a sixteenth of its room is used, then names, and then the note that raises the alarm if the store is lost.
At a start that comes before anything is shown. If the store cannot be read for it, the device gives a disk error until it can, or until the sector is set aside. Only the records that the copy lacks are read.
A copy that is lost while the device runs gets the same once the hourly check has found that. This ends one half of [what a full disk adds to bug 69](../checks/home-check.md).

| option | why not |
| --- | --- |
| refuse until the copy is filled | A full second disk would stop all answers |
| only set the note | The loss of one record of the copy, and of any fact of the store, would need an operator |
| give the home all of them whole | They would take the room in which a full disk keeps new revocations |
| copy what can be read, and skip the rest | It does nothing for a full disk |

It adds no file, and costs nothing while fills succeed. A start beside a full disk reads the copy once more.

## Tests

`thieves/never_forgotten/uncopied.rs`. Its three tests fail without the fixes.
