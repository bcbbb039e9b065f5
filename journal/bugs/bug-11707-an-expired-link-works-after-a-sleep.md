# Bug 11707: an expired link to the console worked for up to 10 s after a sleep

Status: fixed.

**Found by** an independent check of the clients, on release 0.3.0.

It was found by reading. It shows with a daemon whose timers are held still while its uptime goes on, as in a sleep. No real sleep was tried.

**Cause.** Only a timer closed the port, and it looks at the uptime every 10 s.

**Fix.** Each request is checked against the uptime. A stream of events that was already open still ends only with the port.

**Cost.** One reading of the clock for each request.

**Test.** `test_a_link_that_expires_during_a_sleep` in `nothing_unasked/test_console_time.py`.
