# Bug 2720: a photo of 64 million pixels is too much for the reader

Status: fixed

**Found by** [a check of the fixes to the console and its input](../checks/console-fixes-checked.md). **Fixed.**

The fix of bug 2715 bred it. Its search shrank the picture one step ahead, even if the code was read at full size, and shrinking such a photo takes more than the 1 GiB that the reader may have. It now shrinks only when the next size is needed. A photo so large whose code cannot be read at full size is still refused, as by 0.2.0.

`test_a_large_picture_is_not_shrunk_for_nothing`, in `honest_refusals/test_read_rightly.py`, shows it at a quarter of the size. The fix costs nothing.
