# Bug 2252: a damaged pointer stops the start

Status: fixed

**Found by** an independent check of the store. **Fixed.** The fix of bugs [1720](bug-1720-a-second-copy-left-behind.md) and [2011](bug-2011-the-way-back-forgets-revocations.md) bred it, and no release had it.

A zero byte in the pointer's path failed the listing of that folder, though the setting was unchanged and the copy whole.

A path that cannot exist counts as a folder that is not there. So the device starts if its place has a copy, and writes the pointer again. A pointer that cannot be read at all still stops the start, since it may be the only true one.

The test is `test_a_damaged_pointer_is_written_again`.
