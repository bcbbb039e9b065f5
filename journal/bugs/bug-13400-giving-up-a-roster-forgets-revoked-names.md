# Bug 13400: giving up a lost roster also forgets the names of revoked keys

Status: open (wrong yes). **Giving up a lost roster also forgets the names of revoked keys.** If you run `declare-current --handed-in-again` only to give up a lost roster, the device also forgets each revoked key of which a full or failing disk has left only the name, and trusts those keys again. Look at `status` first. If it says `revocation_declined`, revoke that key again or import its revocation before you declare anything.

**Found by** seed 131006110 of the simulator, with `--at-home` ([bug 12912](bug-12912-four-new-seeds-fail.md)). The simulated operator was then taught to avoid the case, and [a second reading](../checks/changed-tests-before-0.4.0.md) of that change filed it. It has not been repeated on real processes. No fix of this release bred it.

**How it showed.** A device had only the name of a revoked key, and also awaited a roster that no peer had. The refusal for that roster advises the declaration as a last resort, and names one cost: it allows any member whom the roster removed. The operator followed that advice, and the device then trusted the revoked key.

**Cause.** One declaration speaks for both revocations and rosters, and the revocations come first. So the first one drops the names, and since [bug 13050](bug-13050-the-cure-for-a-name-closes-the-gap.md) it does not even end the wait for the roster. The command's question does say that the device will trust the keys whose revocations it lacks. But a person cannot ask for the one without the other.

**Not attempted.** A fix needs a separate declaration for each of the two, which changes the library's and the daemon's interfaces. It was found too late for that.

**Test.** `giving_it_up_forgets_no_revoked_key` in `lost_rosters/quiet.rs` is marked.
