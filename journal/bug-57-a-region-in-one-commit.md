# Bug 57: a whole region comes back in one commit

**Found by:** an independent tester of the store, at full size.

## How it showed

A coordinator's enrollment was lost to damage, and came back. All below it was then written in one commit, and at full size every start aborted for want of memory. An `audit` was seen to abort the daemon under a limit of 512 MB.

## Cause

A commit released every pending fact that it made valid (`ingest/commit_builder.rs`), at about 1.6 KB of memory each. If the enrollment is on the device's own chain, every start did so. An audit sorts in memory.

## Fix

A commit releases at most 512 KB of pending facts. The rest follows in commits of that size, with a flush and a brief merge between them (`ingest/releasing.rs`).

- Before the first such commit, the file `releasing` is written, which tells the next start of the work.
- **No answer sees half of it.** A question first finishes the release, and fails with the disk's error if that cannot be done.
- `add_facts` finishes it before it returns. A meeting and a start leave it to maintenance, or to catching up.
- Between two commits the store is like one that has yet to receive the rest, so its sums and agreements are true. The revocations in pending notices were in force already.

## Test

In `library/store/faults/lost_sponsors.rs`, `and_so_does_a_region` passes unchanged. Beside it are the memory after each commit, a question between two commits, also on a full disk, a kill and a power loss at each step, and a meeting.

## What it cost

A question may wait for the release, as a commit did before. If the disk fills up halfway, the device answers nothing until it has room.
What is released after a meeting's commit is not passed on in that meeting, and answers about it may need another one.
After a restart, the release looks again at each fact that it has done.

**Left:** an audit still sorts in memory, and has no test for that.
