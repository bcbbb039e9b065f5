# Bug 11213: `abandon-folder` leaves the device with no second copy

Status: fixed.

**Found by** an independent check of the operator's tools, on real daemons.

The command exited with 0, and the store was wiped or restored before the next start. The device then trusted a revoked key, and allowed a removed member.

**Cause.** The command never opened the store, so the new folder stayed empty, and passed for that of a new device.

**Fix.** The command starts the device and finishes its maintenance. Until then the new folder has the file `names-missing`, so a store that is lost meanwhile opens the gap.

**Tests.** `test_the_new_folder_is_filled_at_once`, and `a_folder_that_is_abandoned_with_the_store_opens_the_gap`.

**Cost.** A device that has lost both its store and its second folder, and abandons the folder, refuses about teams for a period, or until the operator's declaration. An app that calls the library's function must open the device itself.
