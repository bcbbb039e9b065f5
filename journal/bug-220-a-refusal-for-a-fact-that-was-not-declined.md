# Bug 220: a device refuses as `fact_awaited` where the simulator knows of no declined fact

**Found by:** the simulator, in a fresh seed.

**Open, and not traced.** It is not settled whether the library or the simulator is wrong.

## How it showed

At `54f717a4`, seed 300005887 fails `Room`: an admin refuses to say whether a key is trusted, and names a signer of which, by the simulator, it has declined no enrollment. That is a refusal, and no wrong answer.
It was the only one to fail among 6,000 seeds from 300,000,000, and 3,000 with wide damage from 301,000,000.

## Cause

Not known. Since [the list of awaited facts](bug-16-no-room.md) is kept on both disks, it outlasts a wipe, which the simulator may not allow for.

## Fix

None was tried.

## Test

`a_device_awaits_only_a_fact_that_it_has_declined` in the simulator's `seeds.rs` is expected to fail. A change to the sources can change that seed's story.
