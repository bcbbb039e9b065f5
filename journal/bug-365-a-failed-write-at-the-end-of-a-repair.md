# Bug 365: one failed write at the end of a repair made a device catch up again

**Found by:** an independent check of the fix of [bug 279](bug-279-one-bit-and-the-past-is-lost.md).

## How it showed

A daemon repaired one flipped bit, with an I/O error at each of its writes in turn. At the write of the head it lost no fact, and then refused everything as `not_caught_up`.

## Cause

The new manifest was written by then. So the next attempt found a head that was older than the manifest, and took that for a sign of lost facts.

## Fix

The store remembers that the head has yet to move, and the next attempt begins with that. After a restart, opening the store moves it.
Ignoring the error was tried first. That fails when errors come in runs.

## Test

`so_do_failed_writes_…` in `library/store/damage.rs` failed before. The fix has had no independent check.

## What it cost

Nothing.
