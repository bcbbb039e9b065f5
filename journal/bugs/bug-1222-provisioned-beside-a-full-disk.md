# Bug 1222: a snapshot's revocations are in the log alone if the second disk is full

Status: fixed

**Found by** [an independent check](../checks/durability-checked.md). **Fixed.** It broke line 3 of [the contract](../../docs/promises.md).

A device is provisioned while its second copy has no room. That succeeds, and the device lists the snapshot's revocations. If the log is lost before there is room, they are gone. It must then catch up, and a witness that has not heard gives a yes.

## What is fixed

The library's `provision` from outside used to put them in the home, or their names. [The bulk path](../decisions/bulk-path.md) dropped that to save 2.5 µs a fact and 5 MB. It now leaves the home out only where the platform has no second disk.
So an app pays that again. It was not measured anew.

## What stayed open at first

- A snapshot of the same machine is shared, and its facts pass through no commit. `a_shared_snapshots_revocations_do_too` is expected to fail.
- The `provision` command builds its store with no second disk, and a later start fills the copy. This is by reading, and was not run.

| option | why not |
| --- | --- |
| fail the provisioning | `a_snapshot_is_provisioned_although_the_second_disk_is_full` forbids it, and the command has replaced the old store by then |
| a start that cannot fill the copy sets the home's `is_uncopied` | It would end the kind, and also what a full disk adds to bug 69. But that flag raises the alarm in any store that has not caught up, so a sound one would need its operator |

## The end

The fix of [bug 1340](bug-1340-a-failed-fill-of-the-second-copy.md) ends both cases, and the test has lost its mark. If the second folder has never had room for a file of the home either, the stand-in lies beside the log. It then outlasts any one file, but no wipe (limit C).
