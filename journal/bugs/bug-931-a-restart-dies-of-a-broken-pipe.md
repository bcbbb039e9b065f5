# Bug 931: a restart dies of a broken pipe

Status: fixed

**Found by:** an independent check.

## How it showed

A daemon that restarted in place while peers called died of SIGPIPE, a few times in a thousand. `join` and `rescue` restart it so.

## Cause

Rust ignores SIGPIPE, and `Command::exec` restores the default just before it replaces the process. Other threads still run then, and a meeting that has just been cut writes to its socket.

## Fix

Every thread of the daemon [blocks the signal](../decisions/daemon-waits-for-nobody.md#what-ends-it).

## Test

`processes/converging/test_unread_output.py` makes a thread write to a broken pipe within that window, so it fails every time without the fix.
