# Bug 1851: the judge objects to an export with a revocation that a full disk declined

Status: fixed

**Found by** [an independent check](../checks/partial-handovers.md), once, as a violation of promise 1. **Fixed.** It was the judge's mistake.

1. A device of release 0.1.0 was asked to revoke a subkey, on a disk with no byte free. It replied `disk_full`, and that the revocation is kept until the disk takes it.
2. Its export, 0.1 s later, had that revocation, byte for byte. Its arrivals did not.
3. After a kill it listed the revocation, 1 s later.

The export sends a live enrollment with its key's revocation, also one that is not yet stored (`held_revocation` in `export.rs`, in both releases). Otherwise the bundle would make a revoked key trusted.
But `check_export` in `checker/judge/feeds.py` allowed only listed facts, pending notices and quiet revocations.

The judge now also allows a revocation that the device itself has signed, if a request for it got `disk_full` in that run, before the export ended. `test_declined_export.py` has that case, which failed before, and one just outside each condition. The run that showed it was not repeated.
