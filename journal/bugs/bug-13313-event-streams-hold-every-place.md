# Bug 13313: event streams can take every connection of the local API

Status: open (stall). If the daemon's hard limit on open files is only 1,024, then 512 open event streams or idle connections make all further clients of the local API wait. sshd then lets nobody in, and its hook cannot end a revoked key's open connection. Raise the hard limit, or close some of those clients.

**Found by** an independent check of the operator's tools, by reading. A test on a real daemon then showed it. It is the cost of the fix of [bug 134](bug-134-clients-take-every-descriptor.md), which keeps half of the descriptors for meetings and the store.

Only the folder's owner can open such connections, and the program's own commands hold none for long. With a hard limit of 65,536 or more, it takes 32,768 of them.

**Cause.** A connection gets its place before its request is read, and keeps it until it closes.

**Why it is open.** No fix was built. A cap on event streams would leave idle connections and long polls, which hold a place just as well. To end the whole kind, the daemon would have to close connections of clients that have done nothing wrong.

**Test.** `test_a_question_passes_event_streams_where_the_limit_cannot_be_raised` in `processes/bounded_floods/test_descriptors.py`. Its control, with 500 streams, passes.
