# Bug 220: a device refuses as `fact_awaited` where the simulator knows of no declined fact

Status: fixed

**Found by:** the simulator, in a fresh seed.

**Fixed, in the simulator.** The device's refusal and its reason were right.

## How it showed

At `54f717a4`, seed 300005887 fails `Room`: an admin refuses to say whether a key is trusted, and names a signer of which, by the simulator, it has declined no enrollment.
It was the only one to fail among 6,000 seeds from 300,000,000, and 3,000 with wide damage from 301,000,000.

## Cause

The trace shows that the admin was sent that enrollment (`1c24cda2`) in a full subtree. It saved its [list of awaited facts](bug-16-no-room.md), and lost power in the same call.
The simulator works out what a call has declined when it next reads the store. But the store was damaged at the next start, and the next meeting replaced the simulator's note of what had been on offer.

## Fix

When a device dies in a call, the simulator notes at once which of the facts on offer may not have fitted, as it does for a call that leaves the store unreadable. That allows a refusal as `fact_awaited` for those facts, and nothing else.

## Test

`a_device_awaits_what_it_declined_in_the_call_that_it_died_in` in the simulator's `found/once_seeds.rs` kills a device at each write to its second disk, and wipes its store. It fails without the fix, with the seed's message.
The seed passes with the fix alone. Its own test, `a_device_awaits_only_a_fact_that_it_has_declined`, is replaced by that one, since any change to the sources can change a seed's story.

## What it cost

Nothing.

## The independent check

It accepts the change. The new test passes, and fails with `lacks no declined fact` once the judge's new call is taken out. By reading, that call only adds to the facts that may be awaited, and only those that were on offer and may not have fitted.
It is a little wider than its cause, since it does not ask whether the list was saved before the death. The old seed was not run again.
