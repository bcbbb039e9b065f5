# Bug 681: the judge held a warning against an older store

Status: fixed, in the judge

**Found by:** the simulator, in the fresh seed 71012723 at `5d26e6ab`.

## How it showed

`Allowance`: a repaired device had just caught up, and warned of more bytes in a subtree than the judge had counted.

## Cause

The judge was wrong. It read the store and then asked for the status, which first takes [remnants](../../crates/meetsync/INTERNALS.md#the-store) back. The warning counted those.

## Fix

If a store may have remnants, the judge asks for the status before it reads, too. Nothing is excused.

## Test

`a_warning_counts_the_roster_that_its_own_status_has_taken_back` in the simulator's `found/remnants.rs` fails without the fix.
