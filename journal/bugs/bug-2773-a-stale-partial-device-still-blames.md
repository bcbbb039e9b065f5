# Bug 2773: a partial device that was also stale still asked for a given consent

Status: fixed

**Found by** an independent check of the handover's fixes. **Fixed.**

The fix of [bug 2759](bug-2759-a-partial-device-asks-for-a-given-consent.md) looked at the device's first reason to refuse. After a restart, or with no daemon, that is another than `not_kept`.

`handover_progress` now compares the leaver's scopes with those that are kept.

Test: `test_a_partial_device_that_is_stale_too_blames_nobody`. Cost: that refusal, in place of a false report.
