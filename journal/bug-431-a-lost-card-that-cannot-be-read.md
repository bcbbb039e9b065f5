# Bug 431: a lost card that cannot be read stops every answer, and `compact` too

**Found by:** an independent check of the fix of [bug 371](bug-371-an-answer-before-the-remnants.md).

## How it showed

A real daemon lost a sector of enrollments with its index and its card files, and repaired its store. Then that sector, which held only zeros, became unreadable. A meeting brought the enrollments back.
Every question failed with an error that named the file, also after a restart. `compact` failed in the same way, and `audit` found nothing. Without the bad sector, and once it could be read again, the answers were right.
Before the fix of bug 371 the same daemon went on saying `allowed` from an older roster, and `compact` failed as well.

## Cause

To rebuild a roster, the search reads the cards that it referred to, also those that the repair has given up (`Log::rebuild`). A failed read there ends the pass, although the hints alone would do. Answers wait for that pass, and a compaction searches first too.

## Fix

None yet. A roster that its hints confirm needs no card, so the failed read should count only if they do not. That was not tried. The sector must be replaced by zeros, as in [bug 90](bug-90-a-bad-sector.md).

## Test

`a_compaction_ends_the_wait_for_a_lost_card_that_cannot_be_read` in `library/store/faults/only_copies.rs` is an expected failure.
