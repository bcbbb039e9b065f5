# Bug 87: damage that was never read stayed unseen

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, among the limits that the documents admitted.

## How it showed

A flipped bit in an old fact or in the index was not found, however long the device ran, unless a question or an audit read it. A second fault could then take the last copy.

## Cause

Nothing read what nobody asked for.

## Fix

Maintenance reads a 24th of the log each hour, and at least 4,096 records, and the index and the card files at the end of each pass (`device/scrubbing.rs`). The first part is due ten minutes after a start. A small file keeps the place across restarts.

## Test

`library/store/faults/unread.rs`, on a virtual clock. Both tests were seen to fail without the fix.

## What it cost

A device that stays up reads its whole store once a day, and a small store every hour. That was not measured.

**Left:** a device that never stays up for ten minutes reads nothing. The system may answer from its cache, and so hide damage until it drops those pages. A pass gets no further than [a bad sector of the log](bug-90-a-bad-sector.md).

An independent check broke that on real daemons, which slept through the first part: [bug 114](bug-114-an-idle-daemon-scrubs-late.md).

## Short runs

**Fixed.** The note now has the date of the last part. If that, and the device's enrollment, are a day old, the first part is due 10 to 265 s after a start. That time is drawn anew each time, so some short run gets to it, and devices that start together do not all read at once.
The test is `a_device_that_never_runs_for_two_minutes_finds_it`. A store of one part writes no note, so it reads that part this early in every run. A command that ends within ten seconds still reads nothing.
