# Bug 278: damage in the record at a cursor passed for a wrong cursor

Status: fixed

**Found by:** an independent tester of the core.

## How it showed

One bit had flipped in the record that follows a cursor. The listing said `unknown_cursor`, and no repair began. For one record in 256 it said so even from cursor 0, which is the cure that the documents give. The scrub could start over at that record again and again.

## Cause

A cursor counts only if a record starts there, and a record that could not be read was taken for none.

## Fix

If the cursor's own check holds and no record can be read there, the log is read up to it. That either finds the damage, or shows that the cursor lies inside a record.

## Test

`FlippedAtACursor` in `processes/nothing_lost/test_one_bit.py`. Two tests failed before, and the control passed.

## What it cost

One reading of a file of the log, in that case only.

## An independent check

With a real daemon it flipped a bit in each of the 6 bytes before a cursor and the 12 after it. Each was mended, and the device stayed caught up. In the last 4 bytes before it, the cursor is still called unknown, since its check rests on them. The listing from 0 then finds the damage, and the repair voids the cursor anyway.
