# Bug 222: a meeting that could not be recorded gave no cause

Status: fixed

**Found by:** an independent check of the fix of [bug 103](bug-103-one-word-counts-twice.md).

## How it showed

A fresh key could not write `sources`. Its meeting was complete and even `witnessed`, and it went on refusing as `not_caught_up`, with the advice to finish a meeting.

## Cause

The error was only logged.

## Fix

The meeting's report has it as its `reason`, and `meetsync meet` advises to free space or repair the disk. The refusal itself is still `not_caught_up`, which is true.

## Test

`seals/faults.rs`: `a_fresh_key_that_cannot_note_its_first_witness_…`, whose report had no reason before. An independent check only read the fix, and found no fault.

## What it cost

A complete meeting's report can now have a `reason`.
