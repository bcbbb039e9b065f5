# Bug 3305: `join` still ends the daemon if its settings can be read but not used

**Found by** [an independent check of the second copy's fixes](../second-copy-fixes-checked.md). **Open.** It is the rest of [bug 3250](bug-3250-a-restart-into-bad-settings.md).

While the daemon ran, `keep` was narrowed, or `never_restored` got a folder that cannot be used. `join` then changed the key, and the daemon did not come back. Nothing is lost.

The guard only reads the settings, and these mistakes show when the store is opened. No fix was tried.

The marked test is `test_so_is_one_into_a_folder_that_cannot_be_used`.
