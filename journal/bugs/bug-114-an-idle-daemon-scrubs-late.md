# Bug 114: an idle daemon read nothing in its first hour

Status: fixed

**Found by:** an independent check of the fix of bug 87.

## How it showed

Three idle daemons had a flipped bit in the log, the index and a card file. After twelve minutes none had found it, although the first part of the store is to be read after ten.
So a device that is never up for an hour, and meets nobody after its tenth minute, never read its store.

## Cause

The reading came due, but the daemon and the bindings sleep for an hour unless something changes. The tests of bug 87 move the clock by an hour.

## Fix

`Device::next_check_in` says when the next check of the store or of the second copy is due, and both sleep no longer than that.

## Test

`library/store/faults/unread.rs::an_idle_device_that_is_up_…`, on a virtual clock. It needs the new call, so it could not be run without the fix, and it does not cover the line in each loop that uses it.
The case with three real daemons was run again, and each mended its damage. It takes twelve minutes, and is not in the suite.

## What it cost

An idle device wakes twice an hour instead of once.
