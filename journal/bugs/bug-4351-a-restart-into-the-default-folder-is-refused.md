# Bug 4351: a restart into the default second folder was refused

Status: fixed

**Found by** [an independent check](../checks/store-fixes-checked.md). **Fixed.** The fix of [bug 3305](bug-3305-a-restart-into-unusable-settings.md) bred it.

`never_restored` was changed from another folder to `store.revocations`. `POST /v1/restart` then said that the device could not start again, and advised deleting that file. A start by hand worked.

While the second copy is elsewhere, a file bars that name. A start lifts the bar, and the check took it for an obstacle. Both now ask `is_behind_bar`, and the check passes such a folder.

The test is `test_a_restart_back_into_the_default_folder_is_not_refused`. It costs nothing.
