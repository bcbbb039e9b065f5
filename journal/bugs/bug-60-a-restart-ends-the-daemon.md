# Bug 60: a command during a restart ended the daemon, and so did SIGHUP

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
With `status` running in a loop, the daemon exited with `in_use` at one of a rescue's restarts. After SIGHUP its service did not start it again.

## Cause
The folder is free for a moment during a restart, and a command that finds no daemon takes it. SIGHUP had its default effect, which systemd counts as a clean end.

## Fix
A daemon that restarts waits for the folder, unless another daemon answers there. SIGHUP is ignored, and the service has `Restart=always`.

## Test
`test_daemon_stays_up.Restarts`, and `daemon::a_terminal_that_closes_does_not_end_it`.

## What it cost
A `serve` that was started in a terminal now outlives that terminal.

## The independent check
The change was read, and the first cases passed again. No new attack was run.

## A failure of the test

`Restarts` failed once with "Address already in use", on a machine that ran many suites at once. A restarting daemon frees its port for a moment, and by our reading another test was then given it; we did not catch that happening. The daemon now listens on a loopback address that no other test uses. The restarts and what is asserted are the same. An independent check took the port on purpose: the old test then failed in the same way, and the new one passed.

An independent check agrees. With a program that grabs that port on `127.0.0.1`, the old test fails with the same words and the new one passes. The new one still fails with the program of `d65c0dc`.
