# Bug 2253: a device cannot leave a failing volume

Status: fixed

**Found by** an independent check of the store. **Fixed.** The fix of bugs [1720](bug-1720-a-second-copy-left-behind.md) and [2011](bug-2011-the-way-back-forgets-revocations.md) bred it, and no release had it.

A file in the former folder could not be read, and the only cures given were to mend the disk or stay on it.

A move now takes every file that it can read. The refusal names the one that it cannot, and says as a last resort to delete the pointer, never a copy. A failure of the new folder does not offer that.

**Cost.** The device still does not start by itself: the fault may pass, and the file may have what the store has lost. The last resort gives up the readable parts of that file too.

The test is `test_the_cure_for_an_unreadable_former_file_works_and_keeps_the_other`.
