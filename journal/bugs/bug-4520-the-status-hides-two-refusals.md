# Bug 4520: the status hid two kinds of refusal

Status: fixed

**Found by** the simulator. **Fixed.** The fixes of bugs 78 and 4100 bred it.

A device refused about a team whose roster its only witness lacked, while `stale` and `partly_stale` were both empty. The same went for a key that an admin above it had called revoked.

**Cause.** `partial_staleness` took a complete agreement as enough for every answer. Both refusals leave the agreement complete.

**Fix.** It also looks for a live key that was called revoked since that agreement, and asks about each team whose roster that witness lacks.

**Tests.** `a_device_is_no_witness_for_a_team_…` and `a_thief_that_calls_keys_revoked_…` check the status. The simulator's `warnings.rs` has two of the seeds.

These seeds show a `Lacks` message, failed before, and pass: 4200002488, `--at-home` 4200008247, `--wide-damage` 4200003370, `--resuming` 4200006882, `--bulletins` 4200007700 and 4200010972.

**Not traced.** `--at-home` 4200001813 failed with the same words and passes too, but its trace shows neither message. It fails just after a bad sector in the home, so it may have another cause that is now only hidden.

**Cost.** The status looks up at most 512 subtrees, and one roster for each team that the witness has named. No question is refused that was answered before.
