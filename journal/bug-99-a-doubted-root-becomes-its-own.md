# Bug 99: a device stops doubting a root once it is left with a chain under that root

**Open. It has no test yet, and it is not settled whether the library or the simulator is wrong.**

## How it showed

At `689c486`, seed 140004116 fails `CatchingUp`: "it trusts … on the word of that branch alone". A later change to the sources can change that seed's story.

## Cause

An admin has to catch up after damage. All its witnesses lie under a root that is not its own, so it doubts that root. It ends up with a second enrollment in that branch, and its own root is revoked. It then says yes for the other root, though it has met nobody outside that branch.
By the code, `Device::own_chain` falls back on the best live enrollment once the first is cut off, and `catch_up` exempts that chain's root from doubt. The simulator goes by the chain that the device had when it met its first witness.

In this seed the other root is not revoked, so the yes is true. It would be wrong if that root were stolen, and the device had forgotten its revocation.

## Fix

None was tried. Either a key that is doubted must stay so when the device's own chain changes, or this belongs with [the limits of bug 17](bug-17-coming-back.md#what-is-left), since a device that really was handed over to that root must come to answer.

## Test

None yet.

## What it cost

Nothing yet.
