# Bug 11019: `recipients` refuses a kept team on a new or compacted phone

Status: fixed.

**Found by** an independent check of the fixes that followed release 0.3.0, on real daemons. A roster listed a cut-off key. `recipients` refused that team as `not_kept` on a device with `keep` that had joined after the revocation, or was compacted since. This is what the fix of [bug 11805](bug-11805-recipients-beside-a-cut-off-member.md) left.

**Cause.** Without the cut-off enrollment the key is `Standing::Unknown`, and `listed_may_act` handled only `CutOff`.

**Fix.** An unknown key is left out by the same rule, if the device has also finished a meeting on all that it keeps. That shows that no admin has enrolled the key as a member.

**Test.** `so_does_a_phone_that_has_joined_or_compacted_since` in `second_sponsors.rs`.

**Cost.** It adds no refusal.
