# Bug 990: a device whose disk takes no write does not start

**Found by:** [an independent check](../home-check.md).

## How it showed

A device whose disk was full and whose `head` was cut short ended with "the disk is full". So did any full device whose file system copies on write, and any whose writes fail.
It took no revocation and handed none on. One kill was enough, and a phone's app is killed many times a day.

## Cause

Every start wrote the head again, to drop what a failed commit may have left, and failed if that did. We had assumed that a write in place needs no room.

## Fix

The start goes on without it. The appender was already in that state after any failed commit, and each append, snapshot and compaction begins with the same step. The end of the log must still be readable.

## Test

The first three of `library/store/faults/failing_starts.rs`.

**Left:** a start still needs a write if whole commits lie behind the head: it must make them durable, since with an old head they may have been acknowledged. A kill between the two writes leaves such commits, and so does a write of the tail that a full disk cuts short.
So the first case above still fails on a real disk that filled in mid-write, until there is room. To truncate the log after such a failed write would end most of that; it was not tried. A folder that is mounted read-only gets a clear error.
