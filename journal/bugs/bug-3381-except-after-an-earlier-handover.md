# Bug 3381: `--except` was refused for a key that the leaver had once taken over

Status: fixed

**Found by** [a check of the fixes to the tools](../checks/check-of-earlier-keys-and-gaps.md). **Fixed.** The fix of [bug 3201](bug-3201-except-is-ignored.md) bred it.

Dana took a tablet over from ivo, and revoked him. When she left, her successor could not leave the tablet out, and was advised to do without `--except`, which takes it over.

The tablet's dead chain through ivo counted as one by which it would follow. A chain with a revoked key below the plan's author no longer does.

Test: `test_a_key_that_the_leaver_once_took_over_can_be_left_out`. It costs nothing.
