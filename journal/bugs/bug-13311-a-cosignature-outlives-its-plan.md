# Bug 13311: a valid quorum was refused once a compaction had dropped the plan's enrollment

Status: fixed.

**Found by** an independent check of the operator's tools, on real daemons. No fix bred it, and release 0.3.0 has it too.

A key had two sponsors. A guardian cosigned a petition, the first sponsor was revoked, and the asker ran `compact`. `revoke --cosignature` then said that no enrollment of the key is held, and advised a meeting, which cannot help. The key stayed trusted.

**Cause.** Signing required the enrollment that the plan names, although a cosignature names none. The console and the bindings had the same mistake: `is_genuine` called such an answer forged.

**Fix.** Signing searches the key's other enrollments for one whose guardians have agreed, also if the planned one is gone. On the asker's device, `plan_for_guardian` moves such a plan to an enrollment that names the guardian. The console counts answers by enrollment, so answers that it took before the compaction must be scanned again.

**Test.** `a_cosignature_outlives_the_enrollment_that_its_plan_names` in `library/device/signing.rs`.

**Cost.** None.
