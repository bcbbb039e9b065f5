# Bug 930: a log that nobody reads stops revocations

Status: fixed

**Found by:** an independent check.

## How it showed

The log went to a pipe that was no longer read. Once that was full, a listed peer got no revocation and went on saying `trusted`. The daemon kept a thread for each meeting, and ignored SIGTERM.

## Cause

Each line was written by the thread that made it. A dialed meeting logs before it reports its end, so that peer was never due again. The main thread logs that it is stopping.

## Fix

A bounded queue, with a thread of its own. [The entry](../decisions/daemon-waits-for-nobody.md) has the options, and the other things that the daemon waited for.

## Test

`processes/converging/test_unread_output.py`.
