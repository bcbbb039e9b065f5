# Bug 12850: after a restore, a rescue gave a removed member his place back

Status: fixed.

**Found by** an independent check of the operator's tools, on real daemons. Release 0.3.0 has it.

A standby admin received a removal, and its signer was revoked. He was then restored from an older backup, and caught up. The removed member asked for a rescue, and `enroll --yes` signed a roster that listed him. He was allowed everywhere, with no flag.

**Cause.** The search for a removal doubted its own empty result only on a repaired or compacted store, or for a revoked key. It also skipped the admins above the key, since a compaction drops the key's enrollment together with their facts. A restore keeps the enrollment and loses the later removal, and no peer brings back a cut-off fact.

**Fix.** The manifest records for good that the store has noticed a loss. A store that takes another's place records the same if it lacks a cut-off roster that the second folder names. On such a store every fallen admin of the team counts, so the rescue says that it cannot tell, and lists the key only with `--team`.

The test that `handover recover` uses, whether the store was made with its key, would not do. It is false on every provisioned store, whose rescues would then all have asked.

**Tests.** `nothing_unasked/test_after_a_restore.py` has a restore, a wipe with an older snapshot, and a provisioned store that has lost nothing.

**Cost.** A store that has ever lost facts needs `--team` for each rescue in a team with a fallen admin, even if the loss was years before. The flag takes a spare bit of the manifest.

**Left.** Nothing records a loss that was mended before this release, or a restore of both folders (limit C). A new store does not inherit the flag, and finds no sign if the second folder has dropped that name by then, or if the signer falls only afterwards.
