# Bug 11004: a revocation that the disk declined caused no event

Status: fixed.

**Found by** an independent check of the clients. `must_disconnect` turned true, but a server that asks after each event never asked, and kept the thief's connection.

**Cause.** The watcher followed the log and the revocations that are ahead, but not the unstored ones.

**Fix.** The watcher repeats its event `fresh` or `stale` whenever the set of lacked revocations changes, and when the store catches up. A new kind of event would have broken the apps that match on every kind, and `key_revoked` would have been untrue, since the revocation is not in force.

**Test.** `a_watcher_hears_of_a_revocation_that_the_disk_declines`.
