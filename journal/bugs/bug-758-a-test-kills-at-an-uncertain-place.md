# Bug 758: a test of `enroll-all` fails now and then

Status: fixed

**Found by:** a run of the process tests on a busy machine.

## How it showed

`test_a_key_that_was_dropped_after_a_run_that_was_cut_short_stays_out` failed in 2 of 24 runs, at `5d26e6ab` too. The command had signed its enrollments before it was killed, so the case was not staged.

## Cause

The test killed it at the n-th write, for each n in turn. strace counts for each thread, and the two commits can fall to different threads.

## Fix

The test was wrong, and the program was not. It now kills at the first sync of the log, whichever thread makes that, and checks that the roster was stored. What it then asserts is unchanged.

## Test

The same test, which then passed 72 of 72 runs on that machine.

## What it cost

Nothing.
