# Bug 57: a whole region comes back in one commit

**Open. Not reached yet:** no fix has been tried in the project.

## How it showed

A coordinator's enrollment was lost to damage, and came back. All below it was then written in one commit, and at full size every start aborted for want of memory. An `audit` was seen to abort the daemon under a limit of 512 MB.

## Cause

A commit releases every pending fact that it makes valid (`ingest/commit_builder.rs`), at about 1.6 KB of memory each. If the enrollment is on the device's own chain, every start does so. An audit sorts in memory.

## Fix

None yet. The known way is to release them in batches, and to sort the audit on the disk.

## Test

`and_so_does_a_region` in `library/store/faults/lost_sponsors.rs` is expected to fail. The audit's memory has no test.
