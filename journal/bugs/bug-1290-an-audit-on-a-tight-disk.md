# Bug 1290: on a tight disk an audit takes twice the memory that it did

Status: open (cost). On a nearly full disk, an audit cannot sort on disk, and takes up to 100 bytes of memory for each fact. Free some space before you audit a large store.

**Found by:** an independent check.

## How it showed

The audit's test of memory was moved to a real folder with room, when [the audit began to sort on disk](../decisions/whole-store-jobs.md#audit). Before that, its bound of 60 bytes a fact held on any disk.
With no room the audit now takes 122. The real program, at 250,000 facts, peaked at 46 MiB with 200 MiB free, and at 65 MiB with 20 MiB free. Its answer was right.

## Cause

The rows that it sorts are about 100 bytes a fact. They stay in memory once the disk has less than 64 MiB beyond its reserve. By that figure, 3 million facts take 300 MB more on a full phone. That size was not run.

## What is left

All of it. To refuse would leave a full device with no audit. One pass over the log for each range of ids needs no disk, but is a second algorithm, and was not built.

## Test

`so_does_an_audit_with_no_room_to_sort_on_disk`, which is expected to fail.
