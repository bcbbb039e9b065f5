# Bug 535: a restarting daemon lost SIGTERM, and died of SIGHUP

Status: fixed

**Found by:** a tester of the clients.

## How it showed

After SIGTERM during the last two seconds of a daemon that was to restart, it went on serving. SIGHUP between the `exec` and the ready line killed it.

## Cause

Nobody listened for signals once the daemon was stopping, and the handlers were installed only after the store was open.

## Fix

`daemon/signals.rs` installs them first. A stop that was asked for cancels the restart, and while the daemon is not serving it exits with 0 at once. Both signals are blocked across the `exec`, and SIGHUP is ignored instead of caught, which outlasts it.

## Test

`processes/converging/test_starting.py`.

## What it cost

Three small `unsafe` blocks, since the dependencies have no safe way to ignore or block a signal.
