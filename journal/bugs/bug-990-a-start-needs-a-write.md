# Bug 990: a device whose disk takes no write does not start

Status: fixed

**Found by:** [an independent check](../checks/home-check.md).

## How it showed

A device whose disk was full and whose `head` was cut short ended with "the disk is full". So did any full device whose file system copies on write, and any whose writes fail.
It took no revocation and handed none on. One kill was enough, and a phone's app is killed many times a day.

## Cause

Every start wrote the head again, to drop what a failed commit may have left, and failed if that did. We had assumed that a write in place needs no room.

## Fix

The start goes on without it. The appender was already in that state after any failed commit, and each append, snapshot and compaction begins with the same step. The end of the log must still be readable.

That passed in the library, and the real program still did not start. A full disk had cut the write of the tail short, which left whole commits behind the head. So the log is now truncated after a write that found no room.

## Test

The first four of `library/store/faults/failing_starts.rs`.

## What is left

A start still needs a write if whole commits lie behind the head: it must make them durable, since with an old head they may have been acknowledged. That takes a kill between the two writes, on a disk that then takes none. A folder that is mounted read-only gets a clear error.

A commit of ten facts was stopped at each of its five steps. On a disk that then took no write, the start failed after two of five kills, and after three of five errors.
**To only sync those commits, where they cannot be written again, was built and measured.** All ten starts then succeed. But after a failed sync the pages count as clean, so the device held ten facts, of which one outlasted a power cut. That breaks promise 1, on just the kind of disk that takes no write.

`a_disk_that_takes_no_write_starts_after_a_kill_in_a_commit` is an expected failure, and `what_such_a_start_holds_outlasts_a_power_cut` guards against that fix.

## The rest is fixed

**Fixed.** Such a start now succeeds with the store halted: it swaps revocations, and answers nothing. Maintenance starts the store again once the disk takes writes, with no repair, so the device stays caught up.

The marked test passes, and `such_a_start_goes_on_once_the_disk_takes_writes_and_has_lost_nothing` is new. `what_such_a_start_holds_outlasts_a_power_cut` counted a device that had not started as holding nothing, and now counts a halted one so too.
