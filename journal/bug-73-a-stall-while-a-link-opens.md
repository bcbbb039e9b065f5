# Bug 73: the simulator misses a stall while a link opens

## How it showed

Seed 87002681 fails `Progress`: a meeting that no fault seemed to touch ends in its handshake, with "nothing moved for too long".

## Cause

The simulator's check is wrong, and the devices are not. `Link::open` starts the dialer's session and then the listener's, whose disk stalls for 24 seconds meanwhile. The dialer gives up after its 10 seconds for a stranger, as the protocol says.
A stall excuses every open meeting, but this link reads the fleet's count of stalls only once both ends are open.

## Fix

Not made, since it changes a check and there was no time for somebody else to check that. With `stalled` read between the two calls of `End::open` in `link/mod.rs`, the seed passes.

## Test

`seeds::a_stall_while_a_meeting_opens_excuses_its_timeout` in the simulator's tests is expected to fail.

## What it cost

Nothing in the program. A run of fresh seeds may raise this false alarm again.
