# Bug 4371: a session calls a revoked peer admitted

Status: fixed

**Found by** the simulator: seed 4100003159 on `2d3048cc`. **Fixed.** Nothing was sent to the peer, and no verdict was wrong.

The operator hands in the peer's revocation while a meeting waits for its link. `Session::is_admitted` and `peer_chain` still named the peer until the session's next call. The judge asked after a job of the session's worker.

**Cause.** They knew only of the revocations that this meeting's own worker had committed.

**Fix.** They ask the store, with the check that the meeting makes in each call. `Pipeline::has_just_revoked` is gone, and the judge is unchanged.

**Test.** `nor_once_a_revocation_on_its_chain_has_come_from_elsewhere`, in `meetings/same_facts/workers.rs`.

**Cost.** One look at the peer's chain, if the log has grown since the last call. A peer does not count as admitted while that read fails. One with a second sponsor does not between the first's fall and the next call.
