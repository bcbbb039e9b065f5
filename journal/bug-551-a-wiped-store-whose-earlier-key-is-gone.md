# Bug 551: a wiped store is not recognised at the upgrade if its earlier key is not in the folder

**Found by:** an independent check of the fix of [bug 284](bug-284-confirmed-by-its-thief-before-the-upgrade.md).

**Open.** No fix was tried.

## How it showed

Under a real `d65c0dc` a tablet heard that its admin is revoked, lost both folders, was confirmed by that admin's thief, and got a new key from the thief. Its `retired-KEY.key` was deleted. After the upgrade it went on saying yes for the admin. With that file it refused.
By reading, every app whose key has changed is in that state, since it keeps its earlier keys itself. That was not run.
The program also erases that file itself. If the writes of `sources` and `seal` fail for lack of room just after the conversion, the doubt is left to the next start, and by then the earlier key is gone. That was shown with failures of just those two writes.

## Cause

The log begins with the earlier key's chain. `doubt_earlier_confirmation` knows that key as the device's own only from the name of that file.

## Test

The two tests `test_one_whose_earlier_key_is_…` in `test_upgrading.py` are expected to fail.
