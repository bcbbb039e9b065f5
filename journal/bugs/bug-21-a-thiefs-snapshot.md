# Bug 21: `provision` took a revoked thief's snapshot

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
A wiped tablet held a stolen admin's revocation in its second copy. The thief enrolled a new key, and signed a snapshot with that. The tablet was confirmed by it, vouched for another, and said yes for a revoked subkey.

## Cause
The signer was judged twice: by the old store, which did not know it, and by the snapshot, which lacked the revocation.

## Fix
It is judged once more when the new store holds the facts of both, and must be a trusted root, admin or device there. Otherwise the new store is thrown away.
The library's `provision` was sound, since it reads the second copy into the same store.

## Test
`cli/snapshots.rs`: `nor_does_one_by_a_key_that_it_has_enrolled_since`, and `test_folders.SnapshotOfAThief`.

## What it cost
The refusal comes only after the whole snapshot has been verified.

## The independent check
The same harm came by a whole bundle. A device that had not caught up, and whose disk had declined a thief's revocation, was confirmed by that thief's bundle or by its puppet's.
A signer now counts for nothing if a revocation on its chain may have been declined, for snapshots too (`library/device/export.rs`).
A second check broke that for the library's `provision`: it did not unpack an announcement that was kept during a repair, so the snapshot of the thief whom that revoked caught the device up.
It does now, and if the spare cannot be read the device does not catch up. That mend has had no check of its own. Test: `a_thiefs_snapshot_does_not_catch_up_…` in `thieves/spare_faults.rs`.
By reading, the bindings provision with the second copy, and a signer with a second live chain is rightly trusted.

A further check read the last mend and found no fault. It ran no attack of its own on it, beyond 3,000 fresh seeds.
