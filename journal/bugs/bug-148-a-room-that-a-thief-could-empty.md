# Bug 148: a stolen tablet could fill a disk with orphans

Status: fixed

**Found by:** an independent check of the fix of bug 13, which caused it.

## How it showed

A stolen tablet handed over 1,024 revocations by a signer that nobody knew, enrolled that signer as a subkey, and began again. After eight rounds the other daemon held 8,192, where its rooms allow 3,072.
Each round cost one enrollment of the tablet's allowance, which holds about 16,000. So it could have left over 3 GB, given the meetings.

## Cause

The rooms are counted afresh from the store. Once its signer was known, an orphan left the room of unknown signers. Only 256 fitted the signer's own, and the rest counted nowhere.

## Fix

What fits no room counts against that of unknown signers (`ingest/orphans/room.rs`). An enrollment then frees only as much there as it uses up elsewhere.

## Test

`nor_does_enrolling_a_signer_that_was_unknown` in `thieves/revocations_cross/carried/bounds.rs`. It failed without the fix.

## What it cost

That shared room is now also filled if an operator or a compaction leaves over 1,280 orphans of one known signer, with no enrollments of their keys. Any thief could fill it already.

## The independent check

The case was run again on real daemons: 2,824 facts were taken in eight rounds. By reading, no other enrollment frees more room than it uses. What several signers have beyond their rooms adds up in the shared one, so it takes no single signer with 1,280 to fill it.
