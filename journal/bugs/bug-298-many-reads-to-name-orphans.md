# Bug 298: a meeting makes more reads than its bytes pay for

Status: fixed

**Found by:** an independent check, in simulator seed 351007300, one of 8,000.

## How it showed

`Work`: a device with 330 facts, among them a flood of revocations, made 10,245 reads for 1,933 bytes, in a meeting in which it named its orphans.

## Cause

A device remembers the pages of names that it has heard, and goes through them again when a peer offers them by their tags. For each name it looked up the signer, and the signer's first enrollment in every role, although a flood has one signer.

## Fix

Each signer is looked up once for a lot of names. Once it has no room left, a name costs one lookup, to see whether its key is enrolled.

## Test

`naming_unattached_revocations_takes_few_reads` in the simulator's `seeds.rs` was expected to fail. With this fix alone its trace was the same, byte for byte, up to the meeting that had failed, and the seed passed.

## What is left

The work on remembered pages is still bounded by their number, 512, and not by the peer's bytes: a tag of 8 bytes stands for up to 64 names.
