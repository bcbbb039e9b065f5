# The daemon waits for nobody

## The problem

An independent check sent a daemon's log to a pipe and stopped reading. After 700 meetings the daemon passed on no revocation, kept a thread for each later meeting, and ignored SIGTERM ([bug 930](../bugs/bug-930-a-log-that-nobody-reads.md)).
So we listed all that a daemon writes to or waits for, and all that can end it.

| it waits for | before | now |
| --- | --- | --- |
| the reader of its log | every thread that logged, the main one too | one thread, behind a queue of 1 MiB |
| the reader of its ready line | the main thread, also after a restart | a thread of its own |
| the reader of a panic's message, or of its last error | the thread that failed, so a failed daemon never exited | nothing: they are left out if the stream is backed up |
| a name server | one of the 16 places for dialing, for 10 s, and a thread of the API's pool | one thread for each listed name ([addresses](addresses.md)) |
| a client of the API | only that client's task | the same, and now tested |
| a modem | its own thread, and no write blocks | the same |

## The log

| option | verdict |
| --- | --- |
| set standard error not to block | The flag belongs to the open file, which the shell and other programs share. Their writes would begin to fail |
| poll before each write, and drop the line | No thread and no queue. But a file always polls as ready, also on a disk that hangs; a terminal can be ready for less than a line; and a short stall loses lines |
| `tracing-appender` | The usual answer, but its thread is permanent. An idle daemon has one thread, and a fault test waits for that |
| **a queue, and a thread only while it has lines** | chosen. It costs a thread's start for each burst of lines. A `kill -9` can lose the lines of the last moment |

The panic hook cannot use the queue: a fault test makes starting a thread panic, and a panic within the hook would abort. It polls instead, which is good enough for a message that is a bug already.

## What ends it

- **SIGPIPE** ([bug 931](../bugs/bug-931-a-restart-dies-of-a-broken-pipe.md)). Setting it to be ignored again in `pre_exec` would only narrow the window, since the standard library resets it first. It is blocked in every thread instead.
- SIGUSR1 and SIGUSR2, which log rotation often sends, and SIGXFSZ, from a log that has reached a limit on file sizes, ended it. SIGTTOU stopped one that logged from the background. All are ignored.
- A restart failed if the API's socket had been deleted, and each one made the command line an argument longer. Neither happens now.
- **Left as it is:** a restart with a mistake in `config.toml` ends the daemon, with the reason. Going on with the lines that parse could turn a short `stale_after` into the default.

## The daemon's signals, log and idle time

`serve` meets whoever calls on its TCP address, and answers [the local API](../../docs/api.md). It exits with 0 on SIGTERM or SIGINT, after cutting its meetings, and ignores SIGHUP, SIGUSR1 and SIGUSR2. It never waits for whoever reads its output: up to 1 MiB of the log is kept meanwhile, and further lines are dropped and counted. Should one of its tasks crash, it exits with 2, so that its service starts it again. Killing it, or cutting the power,
loses nothing that it acknowledged. A second `serve` on the folder exits with `in_use`. For a command that has the folder, it first waits ten seconds. A few seconds after its last work a daemon gives back its free memory and its spare threads (and its caches, if it still holds more than 14 MiB), and then wakes only twice an hour, to check a part of the store and the second copy of the revocations, unless it is set to [find peers](../../docs/daemon.md#finding-peers) or its console is open.
