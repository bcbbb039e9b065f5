# Bug 2046: a confirmed peer that keeps less was called unconfirmed

Status: fixed

**Found by** an independent check of partial devices. **Fixed.**

A phone was widened, and met a confirmed teammate that was not. `meet` said that the peer was not confirmed. The refusal named two cures, such a meeting and a snapshot, and both had failed.

**Cause.** The texts were from before `keep`.

**Fix.** `meet`, `not_caught_up` and `not_agreed` say that the peer must keep the scopes, and the snapshot is named only for a whole device.

**Test.** `test_it_is_told_that_a_peer_which_keeps_less_cannot_catch_it_up`. It costs nothing.
