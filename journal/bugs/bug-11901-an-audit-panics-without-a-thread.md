# Bug 11901: an audit panics if no thread can be started

Status: fixed.

**Found by** an independent check of the store, on real daemons of release 0.3.0. The audit failed with "this is a bug".

**Cause.** `side_by_side` in the audit called `scope.spawn`, which panics on failure. So did the progress bar, the writing of papers, and the reader of pictures.

**Fix.** The audit and the papers do the work on the calling thread, the bar stands still, and the reader of pictures gives the reason. Clippy now forbids the calls that panic in the library, the admin's tools, the program and the bindings (`crates/clippy.toml`).

**Test.** `test_an_audit_does_not_panic` in `honest_refusals/test_no_threads.py` has lost its mark. The other three places have only the linter.
