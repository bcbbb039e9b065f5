# Bug 2721: a code whose dark squares are transparent is not read

Status: fixed

**Found by** [a check of the fixes to the console and its input](../checks/console-fixes-checked.md). **Fixed.**

The fix of bug 2714 bred it: laid on white, such a code is blank. A picture with transparent pixels is now also searched without its transparency, as 0.2.0 did.

`test_a_code_whose_dark_squares_are_transparent_is_read`, in `honest_refusals/test_read_rightly.py`, shows it. The cost is a third search, for such pictures only.
