# Bug 91: one failed read could leave a valid fact pending for good

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, among the limits that the documents admitted.

## How it showed

A repair had lost the record with which a pending fact took effect, and a read failed as the next start released it. The device asked for no maintenance. If it caught up and restarted before any ran, no start released the fact again.

## Cause

`needs_maintenance` did not know of the failure, which was kept only in memory, and only a store that had not caught up was looked at.

## Fix

The device asks for maintenance after such a failure, and no other job that fails holds that up. Every start of a store that has ever been repaired or compacted releases what is due.

## Test

`library/store/faults/overdue.rs`, with an outage at each read of the start. Both tests were seen to fail without the fix.

## What it cost

The start of such a store reads its pending facts.

An independent check read it and ran its tests, and found no fault. It made no attack of its own.
