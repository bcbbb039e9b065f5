# Bug 803: the simulator missed the end of a long handover

Status: fixed in the judge

**Found by:** the simulator (seed 73009756 at the time).

## How it showed
A repaired device passed on a revocation from its spare, and the judge said that it had never accepted it.

## Cause
The judge was wrong. A peer had handed the device that revocation while its store was damaged, beyond the first 224, and so in `FinalRevocations`. The judge noted only `Revocation` messages as handed over. It also noted whatever was new to the device, but this one had been stored before the damage.

## Fix
It notes both kinds of message, still only for a meeting that listens (`link/traffic.rs`). The library is unchanged.

## Test
`all_that_a_damaged_store_was_handed_may_be_passed_on_after_its_repair` in the simulator's `found/disks.rs`.
