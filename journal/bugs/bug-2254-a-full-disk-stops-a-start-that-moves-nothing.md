# Bug 2254: a full disk stops a start that moves nothing

Status: fixed

**Found by** an independent check of the store. **Fixed.** The fix of bugs [1720](bug-1720-a-second-copy-left-behind.md) and [2011](bug-2011-the-way-back-forgets-revocations.md) bred it, and no release had it.

The pointer was lost, or the folder above device and copy renamed. Writing it failed on a full disk, so the device could not start or revoke.

That failure now stops only a start that has taken files from a former folder, which the old pointer would pass off as the latest. Any other start goes on, and the next tries again. Until then the pointer is as good as lost, as in bug 1720.

The test is `test_a_pointer_that_cannot_be_written_stops_only_a_move`.
