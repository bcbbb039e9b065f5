# Bug 3380: a stolen key could have its earlier one spared

Status: fixed

**Found by** [a check of the fixes to the tools](../checks/check-of-earlier-keys-and-gaps.md). **Fixed.** The fix of [bug 1015](bug-1015-a-request-without-its-trail.md) bred it.

The thief of a moved tablet signed its sponsor's word again, with the earlier key marked as an admin's. `revoke` then left that key trusted, with a warning, where it used to end both.

Every word could add that mark, and a key's own word had come to count. Now its own word only adds keys that nobody has named. If no sponsor has, the thief's word may still be the first, and `revoke` then names the key without ending it.

Test: `a_stolen_key_cannot_pass_its_earlier_one_off_as_an_admins`. It costs nothing.
