# Bug 49: a task of the daemon died unnoticed

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
After a moment in which the system had no thread to spare, the daemon never dialed again, and went on answering.

## Cause
tokio's pool panics if it has no thread and cannot start one. That ended the calling task, which nobody watched.

## Fix
The daemon's own work waits for a thread instead (`daemon/threads.rs`). To exit would have let a stranger end the daemon, by calling until the threads ran out. A try to dial that panics ends as a failed try, and the radio's thread is started again.

If one of the lasting tasks panics all the same, the daemon exits with 2, and its service starts it again.

## Test
`test_daemon_stays_up.ShortOfThreads`.

## What it cost
A thread is started for each piece of that work, and none is kept. A request to the API at such a moment still gets no answer, which its client sees.

## The independent check
A library that is loaded ahead makes a daemon's tasks panic as they start a thread (`test_daemon_stays_up.Panics`). The daemon exits with 2, and starts again. `d65c0dc` went on running, and fails that test.
