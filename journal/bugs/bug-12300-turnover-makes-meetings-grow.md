# Bug 12300: ordinary turnover made the cost of a meeting grow with the store

Status: fixed.

**Found by** an independent check at the system's limits, on release 0.3.0.

Devices revoked seven subkeys each, and were later retired. That makes those revocations unattached. A device that joins afterwards takes only some of them, so it differs from an older device for good. With 1,200 retired devices, an idle meeting after a restart took 154 KB in place of 2.4, and never finished on the weak link. With 10,000, each further retirement cost a depot 2 s of processor for each caller.

**Cause.** Heard pages were only in memory. Two devices that differ for good had a round in every meeting, and listed all their unattached revocations for it after each start. Each retirement dropped the offer and the list of dead keys, and each concurrent meeting made both anew, with reads for every retired device.

**Fix.** What is offered, asked for and stored is as before.

- The file `unattached-cache` keeps the heard pages, and the rounds that brought nothing, each under a digest of the whole store. While neither store changes, an idle meeting stops at its first fingerprint.
- One thread makes the offer for all meetings. It reads nothing for a retired device whose enrollments are held, and orders only the groups that get a place.
- The table and the list of dead keys are updated in place.

[The decision](../decisions/turnover.md) has the options and the figures. What is left is [bug 12301](bug-12301-a-change-still-costs-a-round.md).

**Tests.** `meetings/converging/stalls/turnover.rs`. Its tests were seen to fail with the file unread, the inputs ignored, the dead keys listed anew, the check for room taken out, and a spared round counted as equal revoked keys. `the_list_has_every_unattached_revocation_…` now checks the dead keys too. The shared offer has no test of its own, and was measured on daemons. Both scripts of the check pass unchanged.

**Cost.** Up to 0.5 MB of disk, which maintenance writes without a sync, and only while that much is free beside the reserve. A device with over 8,192 dead keys may send a ninth inquiry of up to 768 bytes. No refusal is added: two devices whose round is spared would have had a round before, and that covered no later enrollment either.

**A changed judge.** The simulator forgot a device's heard pages at each restart. It now keeps them until the store is wiped or replaced, as the device does. The page's tag must still be offered on that link, and the key asked for there.
