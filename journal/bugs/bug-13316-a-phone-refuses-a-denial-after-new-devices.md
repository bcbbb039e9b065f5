# Bug 13316: a phone refuses a denial after it has heard of an admin's new devices

Status: open (stall). A device with `keep` that hears of an admin's new devices from a phone that keeps less can refuse, as `not_agreed`, to deny a key for a team that lists that admin. A meeting with a whole device should end that.

**Found by** [the check of release 0.4.0](../checks/check-of-release-0.4.0.md), once. The judge knows the case as a part of [bug 2604](bug-2604-a-new-admin-on-a-partial-device.md), which counted as fixed. The real run in the suite lets it pass.

**Cause.** Probably that the denial needs an agreement on the new devices' subkeys, which no meeting has given yet. It was not staged, and no fix was attempted.

**Test.** None.
