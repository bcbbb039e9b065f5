# Bug 431: a lost card that could not be read stopped every answer, and `compact` too

Status: fixed

**Found by:** an independent check of the fix of [bug 371](bug-371-an-answer-before-the-remnants.md).

## How it showed

A real daemon lost a sector of enrollments with its index and its card files, and repaired its store. Then that sector, which held only zeros, became unreadable. A meeting brought the enrollments back.
Every question failed with an error that named the file, also after a restart. `compact` failed in the same way, and `audit` found nothing. Without the bad sector, and once it could be read again, the answers were right.
Before the fix of bug 371 the same daemon went on saying `allowed` from an older roster, and `compact` failed as well.

## Cause

To rebuild a roster, the search read the cards that it referred to, also those that the repair had given up (`Log::rebuild`). A failed read there ended the pass, although the hints alone would do. Answers wait for that pass, and a compaction searches first too.

## Fix

A card that a repair has given up counts as lost if it cannot be read, so the roster waits for that member's enrollment. A failed read of any other card counts only if the roster does not come back without it.
After its first pass the search reads only [the places where remnants are left](bug-371-an-answer-before-the-remnants.md#the-rest), and so does a compaction, which then leaves the bad sector behind.

**Left:** the first pass, which follows the repair at once, or the loss of its note, has to read all the gaps. A bad sector there, or under a remnant that is due, may hold an acknowledged fact. That is [bug 90](bug-90-a-bad-sector.md).

## Test

`a_compaction_ends_the_wait_for_a_lost_signer_summary_that_cannot_be_read` in `library/store/faults/only_copies.rs` was an expected failure, and passes unchanged. In `a_lost_card_that_cannot_be_read_stops_no_compaction_…` in `left_remnants.rs`, the enrollment stays away.
The real daemon's case was staged again: an error without the fix, and with it the right answer and a compaction.

## What it cost

A card can outlive its own record. If just its read fails, the roster needs that member's enrollment, which the card would have spared it.
