# Bug 683: the judge began to time an opening too late

Status: fixed, in the judge

**Found by:** the simulator, in the fresh seed 71016877 at `5d26e6ab`.

## How it showed

`Bounded`: a meeting with a liar that had fallen silent was still open after 108 s.

## Cause

The judge was wrong. A meeting's timeouts are as many times longer as its opening took seconds. The listener's disk was slow as its session began, when the dialer's was already running. The dialer counted that time, and the judge did not.

## Fix

It times the opening from the start of the dialer's session. The formula and its limits are as they were.

## Test

`a_stall_of_the_listeners_disk_while_a_meeting_opens_lengthens_its_timeouts` in the simulator's `found/once_seeds.rs` fails without the fix.
