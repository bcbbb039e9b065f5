# Bug 801: a slow read uses up the peer's time before the meeting has begun

Status: fixed

**Found by:** the simulator (seed 73011600 at the time). The fix of [bug 770](bug-770-a-failing-disk-ends-every-meeting.md) caused it.

## How it showed
A disk had recovered, but for one last read that timed out. The next meeting ended with "nothing moved for too long" before it had sent a byte. That blamed the link, and no revocation crossed.

## Cause
After a failed read a new meeting tries the log. Its timeouts had been started before that, so the read counted against the 10 seconds that a stranger is given.

## Fix
They start after those reads, as they do after the others with which a meeting opens (`meeting/mod.rs`).

## Test
`the_time_that_a_meeting_takes_to_try_the_log_is_not_held_against_the_peer` in the simulator's `found/disks.rs`.

## What it cost
Nothing. A peer whose own session has begun may still give up meanwhile.
