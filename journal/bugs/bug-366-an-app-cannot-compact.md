# Bug 366: an app was told to compact, and could not

Status: fixed

**Found by:** an independent check of the refusals' cures.

## How it showed

Four thieves in turn filled an admin's subtree on a phone, and were revoked. The phone refused about her teams with `NoRoom`, and advised to compact the device. The bindings had no such call. By reading, only a larger allowance would have helped.

## Cause

Only the program had `compact`.

## Fix

The bindings have `Device.compact`.

## Test

`test_the_cure_for_a_subtree_…` in the bindings' `test_bindings.py` gets the refusal, compacts, and gets an answer.

## What it cost

One more call in the bindings.

## An independent check

The new call was only read, not run. Nothing was found.
