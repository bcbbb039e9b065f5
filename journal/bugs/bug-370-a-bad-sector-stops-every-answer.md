# Bug 370: a bad sector under a fact that was once pending stopped every answer

Status: fixed

**Found by:** an independent check of the fix of bug 206, which caused it. A second check staged it.

## How it showed

A daemon had taken 100 enrollments as pending, then their sponsor, and then 6,000 other facts. With one sector under those old records unreadable, every question and `status` failed after a start.
In the library the same followed from a bad sector under any record that had come since the note of a long release.

## Cause

A start searches for overdue facts, and since [bug 206](bug-206-an-outdated-marker.md) answers wait for a search that has failed. It read each once pending record, that of its `via` and that with which it took effect. With a note it read the log behind the note.

## Fix

Where one of those three cannot be read, the index decides (`store/pending.rs`). A fact counts as released if a later record in force has the first bytes of its id, and either fits the entry's `via`, author and longer id, or cannot be read itself. Otherwise the search still fails.
A log that cannot be read behind a note only makes the note useless. The count of pending facts in `status` does without an unreadable `via` too. A compaction and the caps do not.

## Test

In `library/store/faults/overdue.rs`, `a_bad_sector_under_a_fact_that_was_once_pending_…` and `nor_does_one_behind_the_note_…` were seen to fail without the fix. `but_one_under_a_fact_that_is_overdue_does` guards the refusal that must stay.
The real daemon answered with either of two such sectors.

## What it cost

The index has 6 bytes of an id. So an overdue fact is passed over if no commit has released it, and a later fact with the same 6 bytes lies under a failed read during the search. A thief needs about 2^48 tries to match another's fact, far fewer for two of its own, and cannot place the fault.

**Left:** a pending fact that turned out invalid is never released, so a bad sector under it still stops every answer after a start. That is by reading, and part of [bug 90](bug-90-a-bad-sector.md).

## The independent check

The real daemon's case was run again with both sectors, and it answered. `seems_released` was only read, and nothing was found beyond the cost above.

## The rest is fixed

Such a sector is now [set aside and repaired](bug-90-a-bad-sector.md#the-log-is-repaired-too) like any other. The test is `one_under_an_invalid_pending_fact_stops_answers_only_until_the_repair`.
