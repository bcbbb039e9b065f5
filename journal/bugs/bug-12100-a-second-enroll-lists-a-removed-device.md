# Bug 12100: a second `enroll` listed a device that an admin had left out

Status: fixed.

**Found by** an independent check of the fixes that followed release 0.3.0. It was bred by the fix of [bug 11419](bug-11419-a-killed-rescue-is-not-finished.md).

A rescued device was enrolled with `--no-team`, and the admin signed a roster without it. Its request, given again with `--yes`, put it on the roster. So did that of a device that had moved to another team, and was removed there.

**Cause.** A trusted key on no roster was taken for a rescue that had been cut short.

**Fix.** That part of the earlier fix is undone: a known key gets a place only by `--team`. Asking whether a roster has been signed since was rejected, because a device that has moved leaves its former team's roster unchanged.

**Cost.** Bug 11419 is open again, as a needless denial.

**Test.** `test_a_key_that_was_left_out_on_purpose_stays_out` in `nothing_lost/test_finishing_a_rescue.py`.
