# Bug 11900: a request to an idle daemon panics if no thread can be started

Status: fixed.

**Found by** an independent check of the store, on real daemons of release 0.3.0. An idle daemon dropped a request that needed a worker, without a reply, and logged a panic.

**Cause.** Tokio's `spawn_blocking` panics if its pool is empty and cannot grow, and idle workers end after 10 s.

**Fix.** Requests have a small pool of their own (`daemon/workers.rs`), with the same 512 threads at most. If it is empty and cannot grow, the request fails with that reason, and is never run. If it has a thread, the request waits for that one.

A thread that stays for good would have cost an idle daemon its single thread. A new thread for each request would have slowed every request, and refused a burst that one worker can serve.

**Tests.** In `honest_refusals/test_no_threads.py`, `test_a_request_to_an_idle_daemon_gets_a_reply` has lost its mark, and `test_a_request_that_is_refused_for_that_is_not_done_later` is new.

**Left.** `Driver::run_async` uses the pool of the app's own runtime, and so panics as that does. The daemon does not call it.
