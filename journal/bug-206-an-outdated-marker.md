# Bug 206: the marker of an earlier release leaves acknowledged facts pending

**Open.**

**Found by:** an independent check of the fix of bug 57, by reading. A check of the fix of bug 166 staged it.

## How it showed

A daemon was stopped halfway through a release of 3,000 pending enrollments, and its file `releasing` was replaced by that of an earlier release in the same store. It then denied about a quarter of those keys, after a further start too.
That showed in one of six runs with new keys. The old marker must lie further on in the index, which is ordered by the ids of the enrollments that were waited for.

## Cause

A marker names the store and a place in the index, but not the release. The pass goes on from that place, and at its end notes that nothing is overdue (`ingest/releasing.rs`).

## Fix

None was tried. One more pass after each that was resumed might never end in short runs, which was bug 57. The marker would have to be tied to the last commit that was cut short, and the log does not say which that is.
By reading, a peer can bring the facts, and removing `store/released` before a start has them found.

## Test

`and_with_the_marker_of_an_earlier_release` in `library/store/faults/lost_sponsors.rs` is expected to fail, and has a control.
