# Bug 682: the judge did not know a device's own root until its chain was stored

Status: fixed, in the judge

**Found by:** the simulator, in the fresh seed 71015017 at `5d26e6ab`.

## How it showed

`CatchingUp`: a device had started from a snapshot, and said yes for a root on that root's word alone.

## Cause

The judge was wrong. It was the root that the device was opened with, which promise 5 exempts. The judge looked for the device's chain only in the store, and the disk had not taken it.

## Fix

It also goes by the chain in the credentials.

## Test

`its_own_root_needs_no_independent_witness_while_the_disk_does_not_take_its_chain` in the simulator's `found/once_seeds.rs` fails without the fix.
