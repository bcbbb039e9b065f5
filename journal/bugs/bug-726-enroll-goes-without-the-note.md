# Bug 726: `enroll` takes a cut-off key for new if `dropped-keys` is unreadable or damaged

Status: ended by [one secret](../decisions/one-secret.md)

**Found by:** reading what [bug 723](bug-723-an-unreadable-note-is-lost.md) left.

## How it showed

After a compaction, the file could not be opened, or failed its checksum. `enroll` then enrolled a stolen key that had been cut off, without `--even-if-known`.

## Cause

The look-up took any failure for an empty note, and `compact` and `provision` did the same with a damaged one.

## Fix

Only a missing note is empty. With any other failure, `enroll`, `enroll-all`, the bindings' enrollments, `compact` and `provision` fail, and name the file and the cure. `/v1/summaries` still gives its names, and the reason in `dropped_error`.

That went too far. In one of 40 runs of real daemons under random faults, damage to the note made a compaction fail. `compact` and `provision` now go on with a damaged note, and leave it damaged, so `enroll` still refuses.

## Test

`test_nor_does_enroll_go_without_an_unreadable_note` and `test_nor_without_a_damaged_note` in `test_two_faults.py`. Both failed before. The second pinned the failing `provision`, and now demands that `enroll` refuses after it. `test_a_damaged_note_stops_no_compaction` fails with the first fix.

## What it cost

Such a file stops enrolling, also for a key that is new, until a person deletes it. The keys in it then pass for new, as on any device that never held them.

## What is left

An independent check found that the second fix leaves a gap, which the first did not have. A compaction adds nothing to a damaged note. If the sound file is then put back, it lacks that compaction's keys, and `enroll` signs one as new. By the code, one read that gives wrong bytes does the same.

`test_a_key_dropped_while_the_note_was_damaged` shows it, and is marked. There was no time to try a fix. To empty a note that was read as damaged, as `provision` does, would cover the wrong read, but not the file that is put back.

## How it ended

The file is gone. `enroll` goes by the request and by the rosters in force: see [one secret](../decisions/one-secret.md).
