# Bug 2073: a full disk refuses a second revocation of a key, with a false reason

Status: fixed

**Found by** an independent check of a recorded fleet. **Fixed.**

In the reserve, every revocation of a revoked key was refused as beyond its "fair share", also the second that the device ever saw. Ordinary urgent bundles hit that.

One that the operator hands in now goes through the home, like a first one, while less than an eighth of the home is used. Beyond that the reason is true. To answer `already_held` would have acknowledged bytes that the device does not have. A peer's are still declined, since they change no verdict.

**Cost.** An import of such revocations on a full disk can take an eighth of the home from first ones.

The test is `a_second_revocation_of_a_key_is_stored_and_outlasts_a_restart`.
