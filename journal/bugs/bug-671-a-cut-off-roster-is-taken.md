# Bug 671: the judge took a roster from the device's own log for a peer's

Status: fixed, in the judge

**Found by:** the simulator, in seed 61000630, one of 5,000 fresh ones at `2eec464e`. Seed 71000644 showed it with a subkey.

## How it showed

`CutOffTaken`: a device that had been repaired held a roster of a revoked admin after a meeting.

## Cause

The judge was wrong. The peer never sent the roster. It lay in the device's own log as a [remnant](../../crates/meetsync/INTERNALS.md#the-store), and came back with its author's enrollment, as promise 6 demands. The judge took all that arrives during a meeting for the peer's, unless it had been pending.

## Fix

It also allows for a roster or a subkey's enrollment that the log of a device with losses has twice: the remnant, and the new record.

## Test

`a_cut_off_roster_that_comes_back_was_not_taken_from_the_peer` in the simulator's `found/remnants.rs` fails without the fix. It also shows that a peer's roster gets no such excuse.
