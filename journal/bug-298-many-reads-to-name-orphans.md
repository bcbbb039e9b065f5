# Bug 298: a meeting makes more reads than its bytes pay for (open)

**Found by:** an independent check, in simulator seed 351007300, one of 8,000.

## How it showed

`Work`: a device with 330 facts, among them a flood of revocations, made 10,245 reads for 1,933 bytes, in a meeting in which it named its orphans.

## Cause

Not traced. A build without the inquiry of [bug 146](bug-146-a-large-dead-subtree.md) makes as many.

## Fix

None was tried.

## Test

`naming_orphans_takes_few_reads` in the simulator's `seeds.rs` is expected to fail.
