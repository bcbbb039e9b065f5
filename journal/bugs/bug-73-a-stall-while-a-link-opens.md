# Bug 73: the simulator missed a stall while a link opened

Status: fixed

**Found by:** the simulator, in a fresh seed.

## How it showed

Seeds 87002681 and 130003388 failed `Progress`: a meeting that no fault seemed to touch ended in its handshake, with "nothing moved for too long".

## Cause

The simulator's check was wrong, and the devices were not. `Link::open` starts the dialer's session and then the listener's, whose disk stalls meanwhile, for 24 seconds in the first seed. The dialer gives up after its 10 seconds for a stranger, as the protocol says.
A stall excuses every open meeting, but this link read the fleet's count of stalls only once both ends were open.

## Fix

It reads that count as soon as the dialer's session has begun.

## Test

`seeds::a_stall_while_a_meeting_opens_excuses_its_timeout` has lost its mark. Both seeds were seen to fail without the change, and to pass with it alone.

## Tests that were replaced

`Progress` and `Bounded` treat a stall of the listener's disk while it opens like any later stall. One of the dialer's, from before its session began, still excuses nothing.

## What it cost

Nothing in the program.

## The independent check

The old check was wrong, and the new one excuses only a stall after the dialer's session has begun. But the stories of both seeds have changed since, and they pass without the fix.
`a_stall_of_the_listeners_disk_while_a_meeting_opens_…` in `found/meetings.rs` now stages it, and fails without the fix with the same words.
