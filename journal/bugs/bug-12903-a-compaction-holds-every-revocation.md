# Bug 12903: `compact` held every revocation in memory

Status: fixed.

**Found by** an independent check at 30 million facts. The fix of [bug 11414](bug-11414-reach-forgets-after-compact.md) bred it, so release 0.3.0 does not have it.

**How it showed.** The daemon peaked at 715 MiB at 30 million facts, and at 147 MiB at 3 million. With 500,000 revoked subkeys and nothing to drop, `compact` added 121 MiB.

**Cause.** To carry the record of `reach` over to the new log, the device listed where each revocation lay, at about 250 bytes each. It listed those of subkeys too, of which `reach` never speaks.

**Fix.** Only roots, admins and devices are listed. For 20,000 retired devices that is about 5 MB.

**Test.** `a_compaction_holds_no_subkeys_revocation_in_memory`.

**Cost.** One more lookup for each revocation, before and after the compaction.
