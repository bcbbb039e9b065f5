# Bug 365: one failed write at the end of a repair made a device catch up again

Status: fixed

**Found by:** an independent check of the fix of [bug 279](bug-279-one-bit-and-the-past-is-lost.md).

## How it showed

A daemon repaired one flipped bit, with an I/O error at each of its writes in turn. At the write of the head it lost no fact, and then refused everything as `not_caught_up`.

## Cause

The new manifest was written by then. So the next attempt found a head that was older than the manifest, and took that for a sign of lost facts.

## Fix

The store remembers that the head has yet to move, and the next attempt begins with that. After a restart, opening the store moves it.
Ignoring the error was tried first. That fails when errors come in runs.

## Test

`so_do_failed_writes_…` in `library/store/damage.rs` failed before.

## What it cost

Nothing.

## An independent check

A real daemon repaired one flipped bit while strace failed the first, the second or every write of its head, or the same of its syncs, for four seconds. Each was run with and without a kill afterwards, and had one failed call. All 12 runs kept every fact and stayed caught up. Before the fix, the two with a failed first write and no kill had to catch up again. Damage to the head between two attempts was only read.
