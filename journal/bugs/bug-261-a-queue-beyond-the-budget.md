# Bug 261: one meeting's queue could exceed the memory of all meetings

Status: fixed

**Found by:** an independent check of the fix of bug 54, by reading.

## How it showed

Only in a unit test. A full queue of 18,432 items, each by another author seven keys deep, came to 38 MB by its own estimate. The budget is 16 MiB, so the device would have cut that meeting, and perhaps each later one with that peer.

## Cause

The queue was capped by its length. But each author takes a node for every key of its chain.

## Fix

Once the queue holds 6 MiB, further items share one line for each child of a root (`transfer/outbox.rs`). Nothing more is dropped, so no answer to a probe is lost.

## Test

`a_full_queue_leaves_room_in_the_default_budget_…` in that file fails without the fix. No meeting was staged.

## What it cost

Those further items are not shared fairly within their region. A budget well below the default can still be exceeded.

## The independent check

It only read the fix, and found no fault.
