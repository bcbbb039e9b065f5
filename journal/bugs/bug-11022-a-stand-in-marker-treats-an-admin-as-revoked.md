# Bug 11022: a stand-in marker treats an honest admin as revoked

Status: open (wrong answer). If a disk takes no write and makes no file while many keys of one admin are revoked, the device treats that admin as revoked after its next start. It refuses her meetings, and `must-disconnect` is true for her members. Hand the revocations in again, and run `declare-current --handed-in-again`. Do not revoke her, although the refusal suggests it.

**Found by** an independent check of the fixes that followed release 0.3.0, on real daemons. It was bred by the markers of [bug 11201](bug-11201-a-snapshot-holds-the-room-for-revocations.md). Release 0.3.0 forgets those revocations, which is worse.

Sixteen tablets were revoked while the disk had no block and no inode. The depot was started with room, and got all 16 revocations from the root. The fault stayed, in 3 of 3 runs.

**Cause.** `write_stand_in` writes the subtree's key as a judged name, which the next start cannot tell from a revoked key.

**Not fixed.** No fix has been attempted yet.

**Test.** None yet.
