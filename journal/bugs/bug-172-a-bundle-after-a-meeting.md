# Bug 172: a bundle began no wait if the device had met its signer

Status: fixed

**Found by:** an independent check of the fix of [bug 103](bug-103-one-word-counts-twice.md), part c, with real processes.

## How it showed

A wiped root met the thief, and refused about it. It then imported the thief's bundle, met the thief again, and said yes.

## Cause

The meeting had ended the wait for a second word, since the thief was exempt from that, and only the store's doubt was left. The bundle ended the doubt, and noted its signer for a wait that was over.

## Fix

Noting a signer begins the wait anew (`Ledger::set_provided_by`).

## Test

`processes/witnesses/test_one_word.py`: `test_a_root_that_met_the_thief_before_it_took_the_bundle`, which failed without the fix.

## What it cost

Such a device waits like one that took the bundle first.

## The independent check

The fix was read, and its test run. The [stories for bug 103](bug-103-one-word-counts-twice.md#the-independent-check-of-a-b-and-d) found nothing against it.
