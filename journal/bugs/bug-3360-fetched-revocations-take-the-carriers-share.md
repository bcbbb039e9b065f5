# Bug 3360: old revocations that a device fetched left no room for new ones

Status: fixed

**Found by** an independent check of what crosses in meetings. **Fixed**, by undoing its cause. The fix of bug 771 bred it.

A partial phone under repair called a carrier twelve times, and fetched its old revocations of subkeys. Twenty tablets were then revoked. The carrier's share of the home was used up, so the phone kept only their names, and a third device that met it trusted 15 of them after the repair.

A correction charged what is fetched to the empty chain. The case on real processes then passed, but `of_those_beyond_the_carriers_share_of_the_wal_it_keeps_the_names` failed, even with a wider bound: one carrier could take more than its share. So the fetching was undone. It has since come back [within the carrier's share](bug-771-no-subkey-for-a-device-under-repair.md#fetching-within-the-carriers-share), with a test of this bug.
