# Bug 808: orphans are still moving after the last sweep

**Found by:** the simulator (seed 76011212 at `ceefe362`).

## How it shows
At the end of the run all members meet each other, over and over. In each of the last sweeps six revocations still cross between three devices, in meetings that are all complete. No answer was wrong.

## Cause
Not traced. Those that were looked at are orphans, so a bound on those may let only a few cross at a time. It was not checked whether that ends.

## Fix
None was tried.

## Test
`the_last_orphans_have_crossed_when_the_sweeps_end` in the simulator's `open_seeds.rs`. It is marked by its seed, so any change of the library can flip it.
