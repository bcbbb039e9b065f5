# Bug 876: a full disk keeps a snapshot's revocations out of the second copy

Status: fixed

**Found by:** the simulator (seed 882005477 with `--at-home`, at the time), as `NoRevocationForgotten`.

## How it shows
A device is provisioned, and its disk is then full. It lists the snapshot's revocations. Its store is lost, and they are gone, although its second disk was sound and had room.

## Cause
A start first put the second home's revocations in force, which gave the log a tail that the full disk could not take. The second copy's checkpoint must not be ahead of the log, so nothing at all was copied.

## Fix
A start fills the second copy before it applies the home, too.
A second copy that is damaged later, while the log has such a tail, is still not written again until there is room or the device restarts. Losing a revocation then takes a second fault.
Both are ended by the fix of [bug 878](bug-878-a-failed-provisioning-leaves-a-revocation-uncopied.md).

## Test
`a_full_disk_copies_the_revocations_of_its_snapshot`
