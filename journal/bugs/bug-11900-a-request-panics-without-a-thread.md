# Bug 11900: a request to an idle daemon panics if no thread can be started

Status: open (stall). If the system has no thread to spare, an idle daemon drops a request that needs a worker, such as `status`, without a reply, and logs a panic. The daemon survives. Raise the limit on threads, and repeat the request.

**Found by** an independent check of the store, on real daemons of release 0.3.0.

**Cause.** `blocking` in `daemon/routes/plumbing.rs` calls `spawn_blocking`, which panics if the pool is empty and cannot grow. Idle workers end after 10 s. `daemon/threads.rs` guards only the daemon's own work against that.

**Not fixed.** No fix has been attempted yet. The pool could keep one thread, or the request could fail with a reason.

**Test.** `test_a_request_to_an_idle_daemon_gets_a_reply` in `processes/honest_refusals/test_no_threads.py` is marked.
