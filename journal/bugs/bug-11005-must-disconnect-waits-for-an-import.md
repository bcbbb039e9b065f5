# Bug 11005: events and `must-disconnect` waited for the commit of an import

Status: fixed.

**Found by** an independent check of the clients. Both showed a revocation 0.3 to 0.7 s after `/v1/trusted` did.

**Cause.** Before each request the daemon checked its store with `inspect`, which first commits the revocations that are ahead. `must_disconnect` did the same for a live key, and so held up the next key of a server's list.

**Fix.** Neither waits for that commit. Both only check that the store can be used.

**Test.** `its_key_is_denied_as_revoked_and_a_live_keys_connection_waits_for_nothing` has the library's half. The daemon's half was run by hand, and has no test in the suite, since it shows only as time.
