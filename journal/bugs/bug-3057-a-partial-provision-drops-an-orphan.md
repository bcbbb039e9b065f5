# Bug 3057: a partial device's `provision` drops a device's revocation

Status: fixed

**Found by** an independent check of the clients. **Fixed.** Release 0.2.0 has it.

The snapshot had a tablet's revocation, and not its enrollment. The partial store left it out, met a teammate that had only the enrollment, and trusted the tablet.

It took only the revocations of keys that it knew, so as to leave out other scopes' subkeys. Now it leaves out only those that the snapshot enrolls as subkeys.

**Cost.** A third reading of the snapshot's log, with no signatures checked, and 9 to 18 bytes of memory for each revocation. Neither was measured. The store holds as many orphans as its source, also those of subkeys whose enrollments a `compact` has dropped there.

The test is `a_partial_store_takes_the_revocation_of_a_key_that_the_snapshot_does_not_enroll`.
