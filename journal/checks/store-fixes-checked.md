# The fixes of the store's losses, checked

An independent check tried to break the fixes of bugs 6, 8, 55, 85, 371, 3304, 3305, 3420 and 3422, on real programs and mixed with releases 0.1.0 and 0.2.0. It found bugs [4350](../bugs/bug-4350-an-old-store-is-still-declared-current.md), [4351](../bugs/bug-4351-a-restart-into-the-default-folder-is-refused.md) and [4352](../bugs/bug-4352-a-restart-puts-a-removal-behind-the-backlog.md). The argument for the rest of bug 85 [holds only in part](../bugs/bug-85-an-old-head-hid-a-loss.md#an-independent-check-of-that-argument).

## What held

- About 4,400 random steps of rosters, kills, compactions, snapshots, provisionings, flipped bits, moves of the second copy and changes to and from 0.2.0. No device lost its past or a roster.
- A kill, a failed call or a full disk at each step of an old store's first start. The loss stayed noticed.
- A sector that was aside through a compaction and a restart. Its removal came back with it, also after a lost index or a run of 0.2.0.
- 24 stores with two stretches of damage of up to 5 MB, with kills in about half of the repairs. Every fact outside them stayed, and no lost removal gave a yes.
- Up to 100,000 rosters sent to an app. Their flushes did not starve the merges, also with slow syncs: there were never more than 12 tables.
- With `never_restored`, a restart just after a roster still needs no meeting.

The fixes of bugs 8, 3420 and 4050 were only read.

## Costs

- A meeting that brings one roster writes 45 KB, where it wrote 0.4 KB.
- A device that went back to 0.2.0 by its backup, and caught up there, can count as an old copy at the next upgrade. One meeting ends that.
- If the note `bad-sectors` is lost, a sector's return is not noticed.
- One dead sector kept a flood of 4.7 MB on the disk, where 2 KB would have stayed.

## Changed tests

These were judged by reading.

| test | verdict |
| --- | --- |
| `a_power_cut_that_loses_any_one_sector_…` | As strict. The old one left the second folder ahead of the head, which no power cut does. |
| `damage_between_two_runs_…` | As strict. Each case now begins with both folders as they were. |
| `files_of` in `second_copy.rs` | As strict. The skipped file has 24 bytes and no revocation. |
| `test_control_a_flipped_bit_is_no_loss` | As strict. The old one needed a stop to come before the flush. Neither asserts that the repair ran. |
| `store_with` in `planned_flip.rs` | It makes the same bytes. |
| the planted bug `keep-narrowed` | It disables the same check, which the restart's guard now shares. |
