# Bug 57: a whole region comes back in one commit

Status: fixed

**Found by:** an independent tester of the store, at full size.

## How it showed

A coordinator's enrollment was lost to damage, and came back. All below it was then written in one commit, and at full size every start aborted for want of memory. An `audit` was seen to abort the daemon under a limit of 512 MB.

## Cause

A commit released every pending fact that it made valid (`ingest/commit_builder.rs`), at about 1.6 KB of memory each. If the enrollment is on the device's own chain, every start did so. An audit sorts in memory.

## Fix

A commit releases at most 512 KB of pending facts. The rest follows in commits of that size, with a flush and a brief merge between them (`ingest/releasing.rs`).

- Before the first such commit, the file `releasing` is written, which tells the next start of the work, and how far it has got.
- **No answer sees half of it.** A question first finishes the release, and fails with the disk's error if that cannot be done.
- `add_facts` finishes it before it returns. A meeting and a start leave it to maintenance, or to catching up.
- Between two commits the store is like one that has yet to receive the rest, so its sums and agreements are true. The revocations in pending notices were in force already.

A run at full size then showed two more costs of the same damage. Each start and each catching up looked again at every fact that had ever been released, for 4 s after 400,000. The file `released` now says that a long search has left nothing.
And `status` held all pending facts in memory to count them, 175 MB for 2.6 million. It now only counts.

## Test

In `library/store/faults/lost_sponsors.rs`, `and_so_does_a_region` passes unchanged. Beside it are the memory after each commit, a question between two commits, also on a full disk, a kill and a power loss at each step, and a meeting.

At full size, with the first 16 KB of the log lost, 2.6 million facts waited. All were in force again after 51 runs of 10 s on a loaded machine, in 37 MB and about 60 descriptors.

## What it cost

A question, and `status`, wait for the release: seconds for a region, and minutes if most of the store had waited. If the disk fills up halfway, the device answers nothing until it has room.
What is released after a meeting's commit is not passed on in that meeting, and answers about it may need another one.

## The audit

It kept every fact's id, key and row at once, about 120 bytes each. But whether a fact is valid and live depends only on its chain and on the revoked keys. So it now keeps just those, and reads the log four times (`audit/mod.rs` in `meetsync-admin`):
to verify it, for the facts that others are signed under, for the ids, and for the keys and teams. The ids are dropped before the keys are read. The rules and the digests are as they were.

`an_audit_keeps_few_bytes_for_each_fact` in the simulator's `tests/audit_memory.rs` allows 60 bytes a fact. A first form of it, which compared two sizes, measured 120 before the fix.
`Memory` in `full_size/test_short_runs.py` is no longer expected to fail. With 3 million facts, a daemon's peak was 172 MB, against 454 MB, and all counts and digests were the same.

That audit took 128 s against 111, in a debug build on a loaded machine. The memory still grows with the store, by about 45 bytes a fact, and by more for each fact that a thief's facts name as their `via`.

## Seen to fail

Parts of the fix were taken out in turn. With no bound on a commit, the tests of the memory and of a question between two commits failed. If questions did not wait, or no marker was written, the one with a kill at each step did.
`a_meeting_that_brings_the_enrollment_…` and `a_release_ends_in_many_short_runs_…` passed each time. They guard against faults of the fix, and do not show the bug.

## The independent check

Broken twice, and mended: a witness, an export and a snapshot [passed on half of a release](bug-165-half-a-release-was-passed-on.md), and [a lost marker](bug-166-a-lost-marker.md) left the rest pending for good.
Questions and `provision` held, on real daemons. A compaction during a release was only read.

A later check compared the new audit with the old, by reading and by running both at each of the 12,000 audits of the library's tests. All counts and digests were the same. So were the findings, but for their order, in the three stores that were not sound.
