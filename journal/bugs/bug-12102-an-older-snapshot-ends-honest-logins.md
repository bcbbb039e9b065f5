# Bug 12102: a provision from an older snapshot ended honest logins

Status: fixed for a snapshot that is verified, as one from a stick is.

**Found by** an independent check of the fixes that followed release 0.3.0. It was bred by the fix of [bug 11510](bug-11510-a-partial-server-keeps-a-cut-off-login.md).

A server lost its store, and was provisioned from a snapshot that was older than a member's enrollment. Her login ended before any meeting.

**Cause.** A snapshot makes a store count as caught up, and `must_disconnect` took every key that such a store did not know for cut off.

**Fix.** An unknown key must disconnect only if something else explains its absence: a meeting since the device's start, or a compaction or repair of this store. A partial store catches up only in a meeting, and so needs neither. A first attempt asked whether the store still rests on the snapshot's signer, and failed the test.

**Cost.** Until that meeting, the login of a cut-off key that the snapshot lacks goes on, as in release 0.3.0. Revoked keys are not affected.

**What is left.** The honest login still ends if the store is compacted or repaired before that meeting, or was copied unread from the snapshot of a compacted store.

**Test.** `honest_refusals/test_open_logins_after_a_provision.py`.
