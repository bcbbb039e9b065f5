# Bug 170: a snapshot does not say whose word its signer repeats

**Open.** **Found by:** the fix of [bug 103](bug-103-one-word-counts-twice.md), by reading, and then shown.

## How it showed

A fresh key met only a thief, and wrote a snapshot. A wiped device and a second fresh key started from it, and met. The wiped one said yes for the thief. In a meeting, the first key would have said that it only repeats the thief.

## Cause

An attestation has the signer's key and signature, and no `Hearsay`.

## Fix

None was tried, for want of time. The attestations of snapshots and bundles would have to carry those keys. To sign none while a device repeats anyone would stop an admin that has met one peer from starting its team.

## Test

`comeback/hearsay.rs`: `a_snapshot_by_a_fresh_key_that_only_repeats_the_thief`, which is expected to fail.
