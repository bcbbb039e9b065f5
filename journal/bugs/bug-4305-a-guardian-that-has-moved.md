# Bug 4305: the erased key of a device that had moved was taken as a guardian

Status: fixed

**Found by** an independent check of the fix of bug 4252, which left this out. **Fixed.**

A move erases the old key, which stays trusted until a person revokes it. A coordinator's nicknames still meant two such keys, so the team could never revoke the admin that she invited. The enrollment of a new key now also refuses a guardian that has signed for a later key. So does the library's `invite`; the program's does not call that, and leaves it to `enroll`. Only that key's holder can cause this.

Test: `test_the_old_key_becomes_no_guardian`. It costs one more search for later keys in each check of guardians.
