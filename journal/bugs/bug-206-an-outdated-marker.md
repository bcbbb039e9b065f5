# Bug 206: the marker of an earlier release leaves acknowledged facts pending

Status: fixed

**Found by:** an independent check of the fix of bug 57, by reading. A check of the fix of bug 166 staged it.

## How it showed

A daemon was stopped halfway through a release of 3,000 pending enrollments, and its file `releasing` was replaced by that of an earlier release in the same store. It then denied about a quarter of those keys, after a further start too.
That showed in one of six runs with new keys. The old marker must lie further on in the index, which is ordered by the ids of the enrollments that were waited for.

## Cause

A marker names the store and a place in the index, but not the release. The pass goes on from that place, and at its end notes that nothing is overdue (`ingest/releasing.rs`).

The note `released` had the same fault: an old copy of it, with no marker beside it, stopped the search.
And if the marker was lost and the start's search failed on reads, the answers did not wait for it.

## Fix

Both notes now carry a cursor, and say only what was true when the log ended there. That stays true for good, since a fact becomes overdue only when a later record brings its `via`.
So whoever uses a note first reads the log from that cursor on, and looks whether anything still waits for an enrollment there (`View::may_have_overdue_since`). If so, or if the log did not give that cursor, or if over 4 MB follow it, a whole pass is made.
An old note can thus only make more work, and none has to be removed in time. A release still ends in short runs, since each of its commits renews the marker.

Any search that fails now counts as cut short, so answers, exports and snapshots first make it again. That replaces the narrower rule of [bug 205](bug-205-a-failed-release-without-its-marker.md).

## Test

In `library/store/faults/lost_sponsors.rs`, `and_with_the_marker_of_an_earlier_release` passes unchanged. Beside it are `and_although_the_note_of_an_earlier_release_is_put_back` and `and_although_reads_fail_at_that_start`. All three were seen to fail without the fix.
The first case was staged again eight times with a real daemon and 5,500 enrollments, and no fact stayed pending. Those runs had no control on the earlier code.

## What it cost

In a store that has had a long release, a start reads up to 4 MB of the log and writes one small file. If more has come since the last start, it reads all the facts that were once pending: 4 s after 400,000.
A device that cannot read a fact that may be overdue answers nothing until it can.

## The independent check

In a library test that was not kept, eight logs diverged from one store, and each stopped halfway through a release. Each was started with every note that the earlier ones had written when killed at some step, of about 450 in all. No fact stayed pending.

The cost above is wider than it sounds. A bad sector under the old record of a fact that was released long ago also fails the start's search. Every question and `status` then failed, naming the file and the place, until the sector could be read. Maintenance did not spin, and a revocation that a meeting brought meanwhile counted afterwards.
None of this was run with real daemons. A second check did so, and [mended it](bug-370-a-bad-sector-stops-every-answer.md).
