# Bug 671: a device takes a roster that is cut off

**Found by:** the simulator, in seed 61000630, one of 5,000 fresh ones at `2eec464e`. It fails at `5213a367` too.

## How it showed

`CutOffTaken`: a device took a roster that is not accepted, in a meeting in which orphans crossed.

## Cause

Not traced, so it may be the judge that is wrong.

## Fix

None was tried, for lack of time.

## Test

`no_cut_off_roster_is_taken` in the simulator's `seeds.rs` is expected to fail.
