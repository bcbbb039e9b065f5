# Bug 189: a daemon of the earlier release was said not to have finished its answer

Status: fixed

**Found by:** an independent tester.

## How it showed

The program was upgraded while the daemon of `d65c0dc` ran. `roster add` and `roster sign` said that it did not finish its answer, and to try again, which never helps. `revoke` works.

## Cause

An answer that came whole, but lacks a field, had the error of a broken connection.

## Fix

It has its own, which says to start the daemon with this release. The code is still `no_answer`.

## Test

`test_a_whole_answer_that_cannot_be_read_is_put_down_to_another_release` in `processes/honest_refusals/test_true_reasons.py`. It fails without the fix.

## What it cost

Nothing.

## The independent check

Against a real daemon of `d65c0dc`, `roster sign` gave the new message, and its cure worked.
