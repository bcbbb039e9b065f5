# Bug 11416: after an upgrade, commands blamed the API

Status: fixed.

**Found by** an independent check that tried other systems' bug reports on release 0.3.0.

The daemon of 0.2.0 was still running. `revoke-all` said "no endpoint has this method and path".

**Cause.** Only `export` explained that error.

**Fix.** The client explains it for every command: the daemon is of an earlier release, and must be restarted.

**Cost.** None.

**Test.** `test_a_daemon_of_an_earlier_release_is_named` in `honest_refusals/test_true_advice.py`.
