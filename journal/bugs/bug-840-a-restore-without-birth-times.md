# Bug 840: without times of birth, a restored folder trusted a revoked thief

Status: fixed

**Found by:** an independent check of what the code assumes of Android.

## How it showed

A depot was backed up, heard of a theft, and was restarted 0 to 5 times. Then `cp -a` put both folders back in place, in the same boot, and the thief called. With times of birth hidden, `check` said `trusted` in 2 of the 6 cases.

## Cause

Rust gives no time of birth on Android or musl, so a seal's birthmark is only its inode number. ext4 uses those again. When the latest seal had the number of the one in the backup, the old bytes fitted.

## Options

| | |
| --- | --- |
| call `statx` ourselves | Android has it from API 30, and we allow 29. Small inodes have no such time at all |
| the store's seal holds the second seal's change time | A revocation's commit renews the store's seal first, so each would leave a mismatch |
| **the second seal holds the store's seal's change time** | It is written last anyway. No tool can set that time, and a restore of either folder alone breaks the match too |

A mismatch counts as a boot, not as a copy, since `chmod` and a kill between the two seals cause one too. The time is recorded only while the store is vouched for, so no later write can make a restored seal match.

## Test

`thieves/never_stale/seals/restores.rs::a_restore_in_place_is_noticed_without_times_of_birth` gives every seal the same inode number, and has a plain restart as its control.

## What it cost

Nothing where files have a time of birth. Elsewhere, the first start after the upgrade counts as a boot, since an old seal has no such time. An app that gives no second disk has no second seal, and gains nothing.
