# Bug 11901: an audit panics if no thread can be started

Status: open (cost). If the system has no thread to spare, an audit fails with "this is a bug", and does not name the reason. The daemon survives. Raise the limit on threads, and audit again.

**Found by** an independent check of the store, on real daemons of release 0.3.0.

**Cause.** `side_by_side` in the audit of `meetsync-admin` calls `scope.spawn`, which panics on failure. By reading, the program has such calls in `commands/mod.rs`, `commands/batch/revoking.rs` and `picture.rs` too.

**Not fixed.** No fix has been attempted yet. The functions of `platform/threads.rs` do the work themselves if there is no thread.

**Test.** `test_an_audit_does_not_panic` in `processes/honest_refusals/test_no_threads.py` is marked.
