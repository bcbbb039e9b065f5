# Bug 4269: a rescue that was killed and run again left the device out of its team, in silence

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

Only a new key inherits a place, since an old request may be shown again by anyone. After a kill between the enrollment and the roster the key is no longer new, and the device cannot tell that from an admin who declined the roster. So it still signs none, but now says so, and how to list the key. With `--team` the second run has always finished.

Test: `test_a_rescue_that_is_run_again_says_that_it_gives_no_place`.
