# Bug 55: a repair starts over at each start

Status: open (stop). Some long jobs start again from the beginning when they are interrupted: a merge of the index, a compaction, a repair of a log that mixes two copies, and the transfer of one large fact. If the process or the meeting never lasts long enough, the job never finishes.

**Found by:** an independent tester of the store, at full size.

## How it showed

With three million facts a repair takes about two minutes of one core. A process that lived for 10 s at a time, as on a phone in the background, was still damaged after 40 runs, and answered nothing.

## Cause

A repair read the log four times, and no manifest named its new index until that was whole. Both steps of a conversion did the same, and kept the device from starting meanwhile.

## Fix

The file `progress` says how far the job has got, and names the tables so far (`store/progress.rs`). It is replaced atomically, after all that it names is durable and before a merge removes its inputs.

- A repair first restores the log, and notes that every 8 MB. It then looks for damage, indexes and searches for hidden records in steps of 512 KB, and notes each flush (`store/reindexing.rs`).
- Both steps of a conversion note each flush. A start keeps the half-written log and its tables.
- These jobs merge at most 32 MB at once, or an eighth of the index. Maintenance does the rest afterwards.
- The note counts only for the same store, since the same repair or compaction, and with the same files of the log before its position. If they differ, or what it names is damaged, the job begins again.
- A run that goes on from a note still corrects bits that have flipped since in what is left. Damage in what is done is found later, as it would be after the repair.

A segment is now verified from its first sign of damage, or first record of an earlier format, and no longer from its start. Nothing before that can have been planted.

## Test

In `library/store/faults/short_runs.rs`, `and_in_many_short_ones` passes unchanged. Beside it are a kill and a power loss at each step, runs that are limited in their reads, and damage to each file between two runs.
That last test found that our first version took a new flipped bit at the end of the log for a loss. `it_ends_in_many_short_runs` in `library/frozen/conversion.rs` is for conversions.

At full size, `Repair.test_it_ends_though_each_run_lasts_ten_seconds` passes. With the first 16 KB of the log lost, so that all 3 million facts were verified, a repair took 19 runs of 10 s, in 31 MB and under 50 descriptors. No conversion was run at full size.

With the note never read, `and_in_many_short_ones`, the test of limited reads and the one for conversions were seen to fail. The other two passed: they guard against faults of the fix.

## What it cost

Three more syncs for each flush of these jobs. A store has more tables after them, until maintenance has merged those.

**Left:** a few rare steps still begin again, so each must fit in one run: crossing one unbroken stretch of damage, moving segments that overlap, and rewriting a log whose head and manifest are both lost. So does a compaction. The marked test is `no_run_has_to_cross_a_whole_stretch_of_damage`.

## The independent check

Not broken. Real daemons with 40,000 facts were killed eight times during a conversion from the earlier release, or a repair, in each of 39 stories. Between two runs came an older note, a flipped bit in a log or a table, a lost table, card file or manifest, or a run of the earlier release.
In 38 the audit was sound and the export had every fact. One lost a fact and knew it, after two flipped bits and a lost manifest during a conversion. By reading, the cause is not the note: without a manifest, no bit is corrected in a record of an earlier format. That was so, and is [bug 250](bug-250-old-records-without-a-manifest.md).

## A stretch of damage is crossed in parts

**Partly fixed.** Restoring now notes its progress after each 2 MB of unbroken damage, and indexing after each step that has no intact record. `no_run_has_to_cross_a_whole_stretch_of_damage` is unmarked. The test beside it has records behind such a stretch, and a roster in it.
It costs three syncs for each such note, and one more scan of the index's rosters for each 2 MB.

**Open:** moving segments that overlap, rewriting a log whose head and manifest are both lost, a compaction, [a merge](bug-56-a-merge-that-does-not-fit.md) and [a large fact](bug-51-one-huge-fact.md) still begin again. No answer waits for a compaction or a merge. To resume a fact would take a new message.

## A log without head and manifest is rewritten in parts

**Fixed.** Such a repair writes the whole log again, since nothing says how much of it is durable. It now syncs and notes its progress after each 8 MB. That costs four syncs for each note. The test is `no_run_has_to_rewrite_a_whole_log_whose_head_and_manifest_are_lost`.

**Still open.** These were weighed, and none was built.

| job | how it could go on | why it was left |
| --- | --- | --- |
| a compaction | As a conversion does, from its note. | Only a person starts one. So a killed one would hold its half-written log, up to the size of the store, until somebody starts another, and often on a disk that is short of room. Today the next start frees that. |
| a merge | From a note of the table writer's state. | The filters, trees and running totals are in memory until the end, so all would need a format. No answer waits for a merge. |
| moving segments that overlap | From a note of the source and the copy. | It needs a log that mixes two diverged copies, and moves only what lies behind the overlap. |
| a large fact | The receiver keeps the pieces in memory, and names them by their hash in the next meeting. | It takes a new message, and helps only if the same two devices meet again, with no kill between, and the fact is packed alike. A second reader rejected it for that. |
