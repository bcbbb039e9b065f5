# Bug 536: `serve` failed with `in_use` if a command had the folder

Status: fixed

**Found by:** a tester of the clients.

## How it showed

A `serve` that started while a `check` had the folder exited at once, and the device stayed down until somebody tried again.

## Cause

Only a restart waited for the folder.

## Fix

Any start waits for it, for the ten seconds that commands wait, unless a daemon answers there.

## Test

`BesideACommand` in `processes/converging/test_starting.py`.

## What it cost

A second `serve` says `in_use` only once the first has its socket, or after those ten seconds.
