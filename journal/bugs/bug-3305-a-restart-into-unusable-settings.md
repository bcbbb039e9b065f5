# Bug 3305: `join` still ends the daemon if its settings can be read but not used

Status: fixed

**Found by** [an independent check of the second copy's fixes](../checks/second-copy-fixes-checked.md). **Fixed.** It is the rest of [bug 3250](bug-3250-a-restart-into-bad-settings.md).

While the daemon ran, `keep` was narrowed, or `never_restored` got a folder that cannot be used. `join` then changed the key, and the daemon did not come back. Nothing is lost.

The guard only read the settings, and these mistakes show when the store is opened. It now applies the library's own two checks: `Settings::check_for`, and `Platform::check_never_restored`, which locks a new folder and makes a file there.

`test_so_is_one_into_a_folder_that_cannot_be_used` is unmarked, and the narrower `keep` is beside it. It costs no answer. A disk that fails or fills while the second copy moves still ends that start.
