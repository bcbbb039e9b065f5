# Bug 11019: `recipients` refuses a kept team on a new or compacted phone

Status: open (stall). If a roster lists a cut-off key, `recipients` refuses that team as `not_kept` on a device with `keep` that joined after the revocation, or was compacted since. Take the key off the roster, or ask a whole device.

**Found by** an independent check of the fixes that followed release 0.3.0, on real daemons. Release 0.3.0 refuses on every phone. This is what the fix of [bug 11805](bug-11805-recipients-beside-a-cut-off-member.md) leaves. It showed in 2 of 2 runs.

**Cause.** Without the cut-off enrollment the key is `Standing::Unknown`, and `listed_may_act` handles only `CutOff`.

**Not fixed.** No fix has been attempted yet.

**Test.** None yet.
