# Bug 11022: a stand-in marker treats an honest admin as revoked

Status: open (wrong answer). **A dead disk, and many revocations below one admin.** If a disk takes no write and makes no file while many keys of one admin are revoked, the device treats that admin as revoked after its next start. It refuses her meetings, and `must-disconnect` is true for her members. Hand the revocations in again, and run `declare-current --handed-in-again`. Do not revoke her.

**Found by** an independent check of the fixes that followed release 0.3.0, on real daemons. It was bred by the markers of [bug 11201](bug-11201-a-snapshot-holds-the-room-for-revocations.md). Release 0.3.0 forgets those revocations, which is worse.

Sixteen tablets were revoked while the disk had no block and no inode. The depot was started with room, and got all 16 revocations from the root. The fault stayed, in 3 of 3 runs.

**Cause.** `write_stand_in` writes the subtree's key as a judged name, which the next start cannot tell from a revoked key.

**Narrowed.** The refusal no longer advises revoking the key that it names.

**Not fixed.** Only weighed so far. A marker of its own kind could let the admin's meetings through. But the device cannot tell which keys below her are the revoked ones, nor when it has them all again. To keep their connections would keep a revoked key's too. A digest of the names would fit the marker, but any further revocation there spoils the comparison.

**Test.** `a_stand_in_ends_no_honest_connection_once_all_its_revocations_have_come` is marked.
