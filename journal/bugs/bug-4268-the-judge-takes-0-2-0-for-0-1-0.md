# Bug 4268: the history checker took release 0.2.0 for 0.1.0

Status: fixed

**Found by** a check of real processes, mixed with 0.2.0. **Fixed.**

It reported five bulletins whose signers "were not running". They ran 0.2.0, and the judge expected no bulletin of any earlier release. It also gave 0.2.0 the two excuses that only 0.1.0 needs.

The recorder now calls a run old only if its program is from before 0.2.0. That is stricter on the excuses, and the same for 0.1.0. CI has no earlier release, so the part `mixed` of `scripts/check-promises` is its only test.
