# Bug 371: an answer came from an older roster before the remnants were back

**Found by:** an independent check of the fix of bug 207, by reading. A check of the fix of bug 320 staged it.

## How it showed

A daemon alone held 2,500 rosters of a team, of which the last removed a member. It lost a sector of enrollments together with its index and its card files. A meeting brought those back, with the team's first roster.
The daemon said `allowed` for that member, and `denied` a moment later. With one such roster the moment was too short to hit. In the library it lasted until the caller's maintenance.

## Cause

Only maintenance [rebuilt remnants](bug-207-a-thief-uses-up-the-search.md), as its last job, and the meeting had caught the device up.

## Fix

Once the device has caught up, the first answer or `status` finishes the search (`Ledger::settle_remnants`), and fails if that fails. The search's note says when that is done, so no later start waits again.

## Test

`no_answer_comes_from_an_older_roster_before_the_search` in `library/store/faults/only_copies.rs` was seen to fail without the fix. The real daemon went from its refusal straight to `denied`.

## What it cost

That answer waits for one pass over the gaps. If they cannot be read, or the disk has no room for what is rebuilt, all answers fail until that ends. The note has one more field, and an older one only causes another search.

**Left:** if the enrollments come only after that, from a later peer, the moment is still there. `nor_before_a_later_search` is an expected failure.
To wait for every pass would end it. But while one remnant is left, each enrollment of a thief asks for a pass, over gaps that can be most of the log, and so would hold up all answers. A sound rule needs a list of the hints that are waited for, which was not tried.

## The independent check

The real daemon's case was run again: a refusal, then `denied`. With the place of a lost card unreadable, every answer fails and nothing cures it, which is [bug 431](bug-431-a-lost-card-that-cannot-be-read.md). Before this fix that case gave a wrong `allowed`.
A full disk was tried only in the library: answers fail, and go on with the right roster once there is room (`a_disk_that_is_too_full_for_the_remnants_…`).
By reading, the note says that the search is settled only if an answer has ended a pass. If maintenance ended it and a remnant is left, the first answer after a later start can still wait for one.
